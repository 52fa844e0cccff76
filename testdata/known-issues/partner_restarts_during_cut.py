"""Three running nodes with intact disks, of which one is linked to both others, accept appends without an operator.

Node 0/2 is cut off until its siblings have paired. The link between those two then fails, node 0/1 restarts, and node 0/2
returns to both. --control omits the restart.
"""

from known_limits_helper import *

with Network(2, is_proxied=True) as network:
    nodes = survivor, partner, third_node = network.organizations[0]
    append_record(survivor)
    network.set_cut([third_node], [survivor, partner], True)
    delay_s = wait_until(lambda: all(node.get_status().get("cluster", {}).get("paired") for node in nodes[:2]), 60)
    require(delay_s is not None, "nodes 0/0 and 0/1 have not paired after 60 s")
    time.sleep(3)  # The vouchers follow the promises.
    network.set_cut([survivor], [partner], True)
    time.sleep(1)
    if not IS_CONTROL:
        partner.kill_process()
        partner.start_process()
    network.set_cut([third_node], [survivor, partner], False)

    def try_append():
        return any(node.call_api("Append", {"payload": "eA=="}, 2)[0] == "ok" for node in nodes)

    is_blocked = wait_until(try_append, 20, 0.2) is None
    waits = [node.get_status().get("waiting_for") for node in nodes]
    network.set_cut([survivor], [partner], False)
    require(wait_until(try_append, 60, 0.2) is not None, "no append within 60 s of the link's return")
    finish_check(["no append within 20 s"] * is_blocked, f"waiting_for: {waits}")
