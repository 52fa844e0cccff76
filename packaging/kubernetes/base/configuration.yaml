# Each pod reads the file with its own name. The files differ only in the mesh certificate and its key.
apiVersion: v1
kind: ConfigMap
metadata: { name: lace }
data:
  lace-0.toml: |
    genesis = "/etc/lace/node/genesis.json"
    amendments = ["/etc/lace/amendments"]
    data_directory = "/var/lib/lace"
    signing.key_directory = "/etc/lace/signing"
    monitoring.listen = ":7402"
    [mesh]
    listen = ":7400"
    sibling_listen = ":7403"
    siblings = ["lace-0.lace:7403", "lace-1.lace:7403", "lace-2.lace:7403"]
    certificate = "/etc/lace/node/mesh-0.crt"
    key = "/etc/lace/node/mesh-0.key"
    [api]
    listen = ":7401"
    certificate = "/etc/lace/node/api.crt"
    key = "/etc/lace/node/api.key"
    tokens = "/etc/lace/node/tokens.toml"
  lace-1.toml: |
    genesis = "/etc/lace/node/genesis.json"
    amendments = ["/etc/lace/amendments"]
    data_directory = "/var/lib/lace"
    signing.key_directory = "/etc/lace/signing"
    monitoring.listen = ":7402"
    [mesh]
    listen = ":7400"
    sibling_listen = ":7403"
    siblings = ["lace-0.lace:7403", "lace-1.lace:7403", "lace-2.lace:7403"]
    certificate = "/etc/lace/node/mesh-1.crt"
    key = "/etc/lace/node/mesh-1.key"
    [api]
    listen = ":7401"
    certificate = "/etc/lace/node/api.crt"
    key = "/etc/lace/node/api.key"
    tokens = "/etc/lace/node/tokens.toml"
  lace-2.toml: |
    genesis = "/etc/lace/node/genesis.json"
    amendments = ["/etc/lace/amendments"]
    data_directory = "/var/lib/lace"
    signing.key_directory = "/etc/lace/signing"
    monitoring.listen = ":7402"
    [mesh]
    listen = ":7400"
    sibling_listen = ":7403"
    siblings = ["lace-0.lace:7403", "lace-1.lace:7403", "lace-2.lace:7403"]
    certificate = "/etc/lace/node/mesh-2.crt"
    key = "/etc/lace/node/mesh-2.key"
    [api]
    listen = ":7401"
    certificate = "/etc/lace/node/api.crt"
    key = "/etc/lace/node/api.key"
    tokens = "/etc/lace/node/tokens.toml"
