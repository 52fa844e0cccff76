"""Machines from before a restore with new mesh certificates do not publish the blocks that it has lost.

org-0 is cut off, appends, is restored with new certificates, and appends again. While it is down, a node of org-1 gets a new
disk, and org-0's old machines return with their disks and certificates. --control restarts that node with its disk.
"""

from known_limits_helper import *


def renew_certificate(node):
    directory, root_key_path = node.config.parent, network.directory / "org-0" / "root.key"
    for name in "mesh.key", "mesh.crt":
        (directory / name).rename(directory / f"old-{name}")
    (directory / "mesh.key.pub").unlink(missing_ok=True)
    require_success(run_offline(network, "key", "generate", directory / "mesh.key"))
    flags = ["--root-key", root_key_path, "--node-index", node.node_index, "-o", directory / "mesh.crt"]
    command = ["certificate", "issue", directory / "mesh.key.pub", *get_roster_flags(network), *flags]
    require_success(run_offline(network, *command))


with Network(2, is_proxied=True) as network:
    (nodes, peers), backup_path = network.organizations, network.root / "backup.tar"
    wait_for_block(network.nodes, append_record(nodes[0]))
    require_success(run_client(network, 0, "backup", backup_path))
    network.isolate_nodes(nodes)
    time.sleep(0.5)
    wait_for_block(nodes, append_batch(nodes[0], 5)[-1])
    snapshot_data(nodes)
    restore_backup(network, nodes, backup_path)
    for node in nodes:
        renew_certificate(node)
    network.isolate_nodes(nodes, False)
    network.start_nodes(nodes)
    wait_for_block(peers, append_batch(nodes[0], 10)[-1])
    kill_nodes(nodes + peers[:1])
    if not IS_CONTROL:
        peers[0].wipe_data()
    network.start_nodes(peers[:1])

    network.isolate_nodes(nodes)
    for node in nodes:
        roll_back_data(node)
        for name in "mesh.key", "mesh.crt":
            (node.config.parent / f"old-{name}").replace(node.config.parent / name)
        node.start_process()
    time.sleep(3)
    network.set_cut(nodes[:1], peers[:1], False)
    is_convicted = wait_until(lambda: list_offender_names(peers[0]), 20) is not None
    is_stopped = "a later mesh certificate" in nodes[0].log.read_text()
    failures = ["the member is convicted"] * is_convicted + ["the old machine still runs"] * (not is_stopped)
    finish_check(failures, f"offenders: {list_offender_names(peers[0])}")
