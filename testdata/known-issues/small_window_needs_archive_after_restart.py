"""Nodes with a window of 1 MiB list their decisions after a restart while the archive is away. With --control it stays."""

from known_limits_helper import *

with Network(2, is_started=False) as network:
    nodes, writer, archive = network.organizations[0], network.organizations[1][0], network.root / "archive"
    archive.mkdir()
    for node in nodes:
        node.config.write_text(node.config.read_text() + f"\n[archive]\ndirectory = '{archive}'\nlocal_mib = 1\n")
    network.start_nodes(network.nodes)
    record_proposal(nodes[0], [writer.member_name])
    for node in nodes:
        call_checked(node, "ListDecisions")

    def has_floor_risen():
        append_batch(writer, 4000)
        return not any((node.data_directory / "graph" / "00000002.log").exists() for node in nodes)

    append_batch(writer, 4000)
    require(
        wait_until((nodes[0].data_directory / "graph" / "00000002.log").exists, 10) is not None, "no second segment"
    )
    require(wait_until(has_floor_risen, 60) is not None, "the second segment is still local after 60 s")
    stop_nodes(nodes)
    if not IS_CONTROL:
        archive.rename(network.root / "away")
    for node in nodes:
        node.start_process()
    codes = {node.name: call_with_retries(node, "ListDecisions", timeout_s=8)[0] for node in nodes}
    finish_check([name for name, code in codes.items() if code != "ok"], f"ListDecisions returns {codes}")
