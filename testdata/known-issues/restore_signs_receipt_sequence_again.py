"""An organization never gives two receipts for one sequence, also if a restore has lost the first block.

The organization appends while it is cut off, and is then restored from an earlier backup. --control lets the peer
get that block.
"""

from known_limits_helper import *

with Network(2, is_proxied=True) as network:
    (nodes, peers), backup_path = network.organizations, network.root / "backup.tar"
    wait_for_block(network.nodes, append_record(nodes[0]))
    require_success(run_client(network, 0, "backup", backup_path))
    network.isolate_nodes(nodes, not IS_CONTROL)
    lost_id = append_record(nodes[0])
    if IS_CONTROL:
        wait_for_block(peers, lost_id)
    restore_backup(network, nodes, backup_path)
    network.isolate_nodes(nodes, False)
    network.start_nodes(nodes)
    later_id = append_record(nodes[0])
    finish_check(
        ["a sequence is signed again"] * (get_sequence(later_id) <= get_sequence(lost_id)),
        f"the receipts have the sequences {get_sequence(lost_id)} and {get_sequence(later_id)}",
    )
