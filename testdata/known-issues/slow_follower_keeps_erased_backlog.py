"""Erased content leaves all three disks within 60 s, also at a follower whose fsync takes 500 ms.

80,000 records of 32 bytes are erased at the leader. --control omits the delay.
"""

from known_limits_helper import *

delay_ms, record_count = int(os.environ.get("FSYNC_DELAY_MS", 500)), int(os.environ.get("RECORD_COUNT", 80_000))
with Network(2) as network:
    nodes, leader = network.organizations[0], network.find_leader(0)
    slow = next(node for node in nodes if node is not leader)
    marker, ids = os.urandom(16).hex().encode(), []
    for first in range(0, record_count, 2000):
        request = {
            "records": [
                {"payload": encode_base64(marker), "idempotency_key": str(first + index)} for index in range(2000)
            ]
        }
        while not all(
            results := [
                each.get("receipt") for each in leader.call_api("BatchAppend", request)[1].get("results") or [{}]
            ]
        ):
            time.sleep(0.2)
        ids += [receipt["id"] for receipt in results]
    wait_for_block(nodes, ids[-1], 60)
    if not IS_CONTROL:
        tracer = subprocess.Popen(
            [
                "strace",
                "-qq",
                "-f",
                "-o",
                "/dev/null",
                "-p",
                str(slow.process.pid),
                "-P",
                str(slow.data_directory / "own/log"),
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                f"inject=fsync,fdatasync:delay_enter={delay_ms}ms",
            ],
            stderr=subprocess.DEVNULL,
        )
        network.cleanups.append(tracer.kill)
        time.sleep(1)
    start = get_time()
    for first in range(0, len(ids), 4000):
        require(
            wait_until(lambda: leader.call_api("Erase", {"ids": ids[first : first + 4000]}, 20)[0] == "ok", 60, 0.2)
            is not None,
            "setup: Erase fails",
        )
    erase_s, get_counts = (
        get_time() - start,
        lambda: [(node.data_directory / "own/log").read_bytes().count(marker) for node in nodes],
    )
    erased_after_s = wait_until(lambda: not any(get_counts()), 61, 1)
    finish_check(
        [f"60 s after the last acknowledgement, the nodes hold {get_counts()} erased payloads"]
        * (erased_after_s is None),
        f"{len(ids)} records erased in {erase_s:.1f} s; gone after {erased_after_s} s; node {slow.node_index} is the slow one, ready: {slow.is_ready()}; "
        f"its whole log has {(slow.data_directory / 'own/log').stat().st_size >> 20} MiB",
    )
