"""A hedged read hides the pause of any one node: its two siblings expose a peer's new block within 250 ms.

Each node of the reading organization is paused in turn, five times, for 0.6 s. The peer appends 20 times a second.
"""

from verify_helper import *


def measure_delay(writer, paused, reader):
    time.sleep(1.7)
    paused.pause_process()
    resumer = threading.Timer(0.6, paused.resume_process)
    resumer.start()
    receipt = call_checked(writer, "Append")
    start = get_time()
    call_checked(reader, "GetBlock", {"id": receipt["id"], "wait": "30s"})
    delay = get_time() - start
    resumer.join()
    return delay


with Network(2) as network:
    nodes, writer = network.organizations[0], network.find_leader(1)
    Appender([writer], interval_s=0.05)
    delays = [
        sorted(measure_delay(writer, paused, nodes[index - 1]) for _ in range(5))[-2]
        for index, paused in enumerate(nodes)
    ]
    finish_check(
        ["one node's pause delays its siblings"] * (max(delays) > 0.25),
        f"second longest delays in ms, by paused node: {[round(1000 * delay) for delay in delays]}",
    )
