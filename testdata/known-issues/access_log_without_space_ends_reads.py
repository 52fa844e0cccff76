"""On a full disk a node still serves content reads.

Another program fills the 128 MiB volumes (tmpfs; needs root) of all three nodes, which delete RESERVE. It then takes
all but an eighth of that reserve too, as the access log does after enough reads. --control leaves the reserve.
"""

from known_limits_helper import *


def fill_volume(node, name, free_bytes):
    with open(node.data_directory / name, "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node.data_directory).free - free_bytes)


def wait_for_reserve(is_expected):
    def is_met():
        return all((node.data_directory / "RESERVE").exists() == is_expected for node in nodes)

    require(wait_until(is_met, 10) is not None, f"setup: expected the presence of RESERVE to be {is_expected}")
    time.sleep(1)


with Network(2, is_started=False) as network:
    nodes = network.organizations[0]
    for node in nodes:
        network.mount_data(node, "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    network.start_nodes(network.nodes)
    block_id = append_record(nodes[0], b"kept")
    wait_for_reserve(True)
    for node in nodes:
        fill_volume(node, "first.bin", 1 << 20)
    wait_for_reserve(False)
    if "--control" not in sys.argv:
        for node in nodes:
            fill_volume(node, "second.bin", 1 << 20)
        time.sleep(1)
    codes = [node.call_api("GetContent", {"id": block_id})[0] for node in nodes]
    finish_check([] if "ok" in codes else ["no node serves the read"], f"the nodes answer {codes}")
