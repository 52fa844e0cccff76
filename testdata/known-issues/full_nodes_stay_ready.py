"""A node that refuses every append is not ready.

Another program fills the 128 MiB volumes (tmpfs; needs root) of all three nodes.
"""

from known_limits_helper import *

with Network(2, is_started=False) as network:
    nodes = network.organizations[0]
    for node in nodes:
        network.mount_data(node, "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    network.start_nodes(network.nodes)
    append_record(nodes[0])
    for node in nodes:
        with open(node.data_directory / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node.data_directory).free - (1 << 20))

    def are_appends_refused():
        return all(node.call_api("Append", {"payload": "eA=="})[0] == "unavailable" for node in nodes)

    require(wait_until(are_appends_refused, 30) is not None, "the nodes still append")
    is_any_unready = wait_until(lambda: not all(node.is_ready() for node in nodes), 5) is not None
    ready_names = [node.name for node in nodes if node.is_ready()]
    finish_check(["all three are ready"] * (not is_any_unready), f"ready without appends: {ready_names}")
