"""Marked volume snapshots of a history that a restore has discarded do not publish its blocks.

org-0 is cut off, appends, is restored from an earlier backup, and appends again. All three nodes then return from marked
snapshots from before the restore. --control restores a backup of that moment with `lace restore` instead.
"""

from known_limits_helper import *

with Network(2, is_proxied=True) as network:
    nodes, peers = network.organizations
    earlier_path, discarded_path = network.root / "earlier.tar", network.root / "discarded.tar"
    wait_for_block(network.nodes, append_record(nodes[0]))
    require_success(run_client(network, 0, "backup", earlier_path))
    network.isolate_nodes(nodes)
    time.sleep(0.5)
    wait_for_block(nodes, append_batch(nodes[0], 5)[-1])
    require_success(run_client(network, 0, "backup", discarded_path))
    snapshot_data(nodes)
    restore_backup(network, nodes, earlier_path)
    network.isolate_nodes(nodes, False)
    network.start_nodes(nodes)
    wait_for_block(peers, append_batch(nodes[0], 10)[-1])
    kill_nodes(nodes)
    if IS_CONTROL:
        restore_backup(network, nodes, discarded_path)
    else:
        for node in nodes:
            roll_back_data(node)
            require_success(run_offline(network, "mark-restored", "--config", node.config))
    for node in nodes:
        node.start_process()
    is_convicted = wait_until(lambda: list_offender_names(peers[0]), 20) is not None
    finish_check(["the member is convicted"] * is_convicted, f"offenders: {list_offender_names(peers[0])}")
