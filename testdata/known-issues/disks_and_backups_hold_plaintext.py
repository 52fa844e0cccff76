"""Whoever reads a disk or a backup learns no payload."""

from known_limits_helper import *

with Network(2) as network:
    marker, node, backup_path = os.urandom(16).hex(), network.nodes[0], network.root / "backup"
    wait_for_block(network.organizations[1], append_record(node, marker.encode()))
    require_success(run_client(network, 0, "backup", backup_path))
    paths = node.find_files_containing(marker) + [str(backup_path)] * (marker.encode() in backup_path.read_bytes())
    finish_check([f"{path} has the payload" for path in paths], f"{len(paths)} files have the payload")
