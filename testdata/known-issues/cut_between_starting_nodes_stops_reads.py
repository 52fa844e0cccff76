"""Three running nodes that have all answered each other serve graph reads beside one cut link.

All three stop. Nodes 0/1 and 0/2 start, their link fails, and node 0/0 starts. --control starts node 0/0 before the link fails.
"""

from known_limits_helper import *

with Network(2, is_proxied=True) as network:
    nodes = network.organizations[0]
    wait_for_block(nodes, append_record(nodes[0]))
    for node in nodes:
        node.kill_process()
    for node in nodes[0 if IS_CONTROL else 1 :]:
        node.start_process()
    time.sleep(5)
    network.set_cut(nodes[1:2], nodes[2:], True)
    time.sleep(1)
    if not IS_CONTROL:
        nodes[0].start_process()

    def try_read():
        return any(node.call_api("GetFrontier", {}, 2)[0] == "ok" for node in nodes)

    is_blocked = wait_until(try_read, 20, 0.2) is None
    waits = [node.get_status().get("waiting_for") for node in nodes]
    network.set_cut(nodes[1:2], nodes[2:], False)
    require(wait_until(try_read, 60, 0.2) is not None, "no frontier within 60 s of the link's return")
    finish_check(["no frontier within 20 s"] * is_blocked, f"waiting_for: {waits}")
