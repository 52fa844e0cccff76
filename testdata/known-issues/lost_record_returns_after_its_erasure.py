"""A record that was erased while it read as lost stays erased when a newer backup returns it.

`lace erase` reports the lost record and exits with 1. --control uses the newer backup for both restores.
"""

from known_limits_helper import *

with Network(2) as network:
    (nodes, peers), older_path, newer_path = (
        network.organizations,
        network.root / "older.tar",
        network.root / "newer.tar",
    )
    append_record(nodes[0])
    require_success(run_client(network, 0, "backup", older_path))
    block_id = append_record(nodes[0], b"personal data")
    wait_for_block(peers, block_id)
    require_success(run_client(network, 0, "backup", newer_path))
    restore_backup(network, nodes, newer_path if IS_CONTROL else older_path)
    network.start_nodes(nodes)
    run_client(network, 0, "erase", block_id)
    wait_for_block(peers, append_record(nodes[0]))
    restore_backup(network, nodes, newer_path)
    network.start_nodes(nodes)
    code, content = call_with_retries(nodes[0], "GetContent", {"id": block_id})
    require(code == "ok", f"GetContent answers {code}")
    finish_check(["the payload is served"] * bool(content["payload"]), f"the state is {content['state']}")
