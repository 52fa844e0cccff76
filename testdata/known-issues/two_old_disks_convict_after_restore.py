"""Two disks from before a restore do not publish the blocks that it has lost.

org-0 is cut off, loses a node, appends, is restored from an earlier backup, and appends again. The two paired nodes then
start with their disks from before the restore, while the third is down. --control returns one disk.
"""

from known_limits_helper import *

with Network(2, is_proxied=True) as network:
    (nodes, peers), backup_path = network.organizations, network.root / "backup.tar"
    wait_for_block(network.nodes, append_record(nodes[0]))
    require_success(run_client(network, 0, "backup", backup_path))
    network.isolate_nodes(nodes)
    time.sleep(0.5)
    kill_nodes(nodes[2:])
    require(
        wait_until(lambda: nodes[0].get_status()["cluster"].get("paired"), 20) is not None, "the nodes have not paired"
    )
    wait_for_block(nodes[:2], append_batch(nodes[0], 5)[-1])
    snapshot_data(nodes[:2])
    restore_backup(network, nodes, backup_path)
    network.isolate_nodes(nodes, False)
    network.start_nodes(nodes)
    wait_for_block(peers, append_batch(nodes[0], 10)[-1])
    kill_nodes(nodes)
    for node in nodes[: 1 if IS_CONTROL else 2]:
        roll_back_data(node)
    for node in nodes[:2]:
        node.start_process()
    is_convicted = wait_until(lambda: list_offender_names(peers[0]), 20) is not None
    finish_check(["the member is convicted"] * is_convicted, f"offenders: {list_offender_names(peers[0])}")
