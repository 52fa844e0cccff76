"""A new signing key continues the chain after the loss of the old one.

With a publication interval of 1 s, 300 records are acknowledged but not yet signed as ranges, when all nodes die and
the key is destroyed. --control has 100 records, which one signature covers together with the rotation.
"""

from signing_key_helper import *

with Network(2, is_started=False) as network:
    nodes, peers = network.organizations
    for node in nodes:
        node.config.write_text(node.config.read_text().replace("[signing]\n", "[signing]\npublish_interval = '1s'\n"))
    network.start_nodes(network.nodes)
    credential_path = add_signing_key(network, nodes)
    wait_for_block(peers, append_record(nodes[0]))
    append_record(nodes[0])
    last_id = append_batch(nodes[0], 100 if IS_CONTROL else 300)[-1]
    kill_nodes(nodes)
    destroy_earlier_keys(nodes)
    for node in nodes:
        node.start_process()
    wait_until(lambda: all(node.call_api("GetContent", {"id": last_id})[0] == "ok" for node in nodes), 60)
    exit_code, output = run_client(network, 0, "signing-key", "activate", credential_path, timeout_s=90)
    require(exit_code == 0 or "cannot cover them all" in output, f"activate exits with {exit_code}: {output}")
    if exit_code == 0:
        wait_for_block(peers, last_id)
    finish_check(["no key can continue the chain"] * (exit_code != 0), output)
