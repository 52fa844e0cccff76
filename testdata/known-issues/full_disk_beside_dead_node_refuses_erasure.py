"""Erasures continue beside one full disk and one dead node.

Another program fills one follower's 128 MiB volume (tmpfs; needs root). The two other nodes append 16 MiB, twice its
reserve, and the leader is killed. A survivor must serve an early record, and erase it. --control appends nothing.
"""

from known_limits_helper import *

with Network(2, is_started=False) as network:
    nodes = network.organizations[0]
    for node in nodes:
        network.mount_data(node, "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    network.start_nodes(network.nodes)
    block_id = append_record(nodes[0], b"early")
    leader = network.find_leader(0)
    full = next(node for node in nodes if node is not leader)
    reserve_path = full.data_directory / "RESERVE"
    require(wait_until(reserve_path.exists, 10) is not None, "setup: no RESERVE")
    time.sleep(1)
    with open(full.data_directory / "other-program.bin", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(full.data_directory).free - (1 << 19))
    require(wait_until(lambda: not reserve_path.exists(), 10) is not None, "setup: RESERVE was not deleted")
    time.sleep(1)
    request = {"payload": encode_base64(os.urandom(256 << 10))}
    for _ in range(0 if "--control" in sys.argv else 64):
        require(wait_until(lambda: leader.call_api("Append", request)[0] == "ok", 30) is not None, "setup: no append")
    time.sleep(2)
    require(wait_until(lambda: network.find_leader(0) is not full, 30) is not None, "setup: the full node leads")
    leader = network.find_leader(0)
    leader.kill_process()
    survivors = [node for node in nodes if node is not leader]

    def is_served(method, request):
        return any(node.call_api(method, request)[0] == "ok" for node in survivors)

    require(wait_until(lambda: is_served("GetContent", {"id": block_id}), 40) is not None, "no survivor serves a read")
    is_erased = wait_until(lambda: is_served("Erase", {"ids": [block_id]}), 15) is not None
    finish_check([] if is_erased else ["no survivor erases"], f"the record is read; erased: {is_erased}")
