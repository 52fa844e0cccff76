"""A node opens its data directory at each start, although another program keeps its volume full.

That program takes every free byte of a 128 MiB volume (tmpfs; needs root) before each of five starts. --control makes four.
"""

from known_limits_helper import *

with Network(2, is_started=False) as network:
    node = network.nodes[0]
    network.mount_data(node, "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    network.start_nodes(network.nodes)
    wait_for_block([node], append_record(node))
    reserve_path = node.data_directory / "RESERVE"
    require(wait_until(reserve_path.exists, 10) is not None, "the node has no RESERVE")

    def fill_volume():
        with open(node.data_directory / "filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(1 << 20))

    def is_open():
        # A node that has missed an entry of the own chain's log is not ready without space for it.
        status, text = node.get_monitoring("/readyz")
        return status == 200 or "waiting for disk space" in text

    fill_volume()
    require(wait_until(lambda: not reserve_path.exists(), 30) is not None, "the node keeps its RESERVE")
    for start_number in range(1, 5 if IS_CONTROL else 6):
        node.kill_process()
        fill_volume()
        node.start_process()
        if wait_until(is_open, 30) is None:
            require("no space left on device" in node.log.read_text(), f"readiness: {node.get_monitoring('/readyz')}")
            finish_check(["the data directory is closed"], f"the node is not open 30 s after start {start_number}")
    finish_check([], "the node opens at every start")
