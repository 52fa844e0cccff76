"""A record that was erased while it read as lost after a bootstrap stays erased when a backup returns it.

`lace erase` reports the lost record and exits with 1. The signing key is then replaced and destroyed. --control keeps it.
"""

from signing_key_helper import *

with Network(2) as network:
    (nodes, peers), backup_path = network.organizations, network.root / "backup.tar"
    block_id = append_record(nodes[0], b"personal data")
    wait_for_block(peers, block_id)
    require_success(run_client(network, 0, "backup", backup_path))
    kill_nodes(nodes)
    for node in nodes:
        node.wipe_data()
        for command in "bootstrap", "mark-restored":
            require_success(run_offline(network, command, "--config", node.config))
    credential_path = add_signing_key(network, nodes)
    network.start_nodes(nodes)
    require(
        "can undo their erasure" in run_client(network, 0, "erase", block_id)[1], "the erasure names no lost record"
    )
    require_success(run_client(network, 0, "signing-key", "activate", credential_path))
    wait_for_block(peers, append_record(nodes[0]))
    if not IS_CONTROL:
        destroy_earlier_keys(nodes)
    restore_backup(network, nodes, backup_path)
    network.start_nodes(nodes)
    code, content = call_with_retries(nodes[0], "GetContent", {"id": block_id})
    require(code == "ok", f"GetContent answers {code}")
    finish_check(["the payload is served"] * bool(content["payload"]), f"the state is {content['state']}")
