# 47: a leaked mesh key copies content through the public port (not fixed)

- **Found by** the models that develop the project.
- **Symptom.** Without `mesh.sibling_listen`, the holder of a node's mesh key links as that node through `mesh.listen`, until the certificate is renewed.
- **Cause.** That key is all that identifies a sibling, and one port then serves siblings and peers.
- **Why it is open.** Not attempted. Requiring the setting would stop every released configuration without it, and would protect nothing by itself:
  the operator's firewall has to close the second port.
- **Way around.** Set `mesh.sibling_listen`, as the operations guide and the Kubernetes manifests do, and admit only the siblings to it.
