"""An organization whose three volumes return from snapshots does not sign a sequence that a peer holds.

org-2 is cut off while org-0 appends blocks, which org-1 stores. org-1 is cut off while org-0's snapshots are
restored, and then returns. --control restores a backup with `lace restore` instead.
"""

from known_limits_helper import *

with Network(3, is_proxied=True) as network:
    (nodes, holders, others), backup_path = network.organizations, network.root / "backup.tar"
    wait_for_block(network.nodes, append_record(nodes[0]))
    require_success(run_client(network, 0, "backup", backup_path))
    snapshot_data(nodes)
    network.isolate_nodes(others)
    last_id = append_batch(nodes[0], 5)[-1]
    wait_for_block(holders, last_id)
    kill_nodes(nodes)
    network.isolate_nodes(holders)
    network.set_cut(nodes, others, False)
    if IS_CONTROL:
        restore_backup(network, nodes, backup_path)
    for node in nodes:
        if not IS_CONTROL:
            roll_back_data(node)
        node.start_process()
    code, receipt = call_with_retries(nodes[0], "Append", {"payload": "eA==", "idempotency_key": "after-restore"}, 15)
    network.isolate_nodes(holders, False)
    wait_until(lambda: list_offender_names(holders[0]), 15)
    is_forked = code == "ok" and get_sequence(receipt["id"]) <= get_sequence(last_id)
    finish_check(
        ["the restored organization has signed a sequence twice"] * is_forked,
        f"last sequence at the peer: {get_sequence(last_id)}; append after the restore: {receipt.get('id', code)[:20]}; convicted: {list_offender_names(holders[0])}",
    )
