"""Two linked nodes with intact disks accept appends without an operator.

Node 0/0 is cut off until its siblings have paired. Node 0/2 then dies, and node 0/0 returns. --control lets it
return first.
"""

from known_limits_helper import *

with Network(2, is_proxied=True) as network:
    returning_node, survivor, partner = network.organizations[0]
    append_record(survivor)
    network.isolate_nodes([returning_node])
    wait_until(lambda: all(node.get_status().get("cluster", {}).get("paired") for node in (survivor, partner)), 20)
    append_record(survivor)
    if IS_CONTROL:
        network.isolate_nodes([returning_node], False)
        wait_until(lambda: returning_node.is_ready() and not survivor.get_status().get("cluster", {}).get("paired"), 20)
        time.sleep(5)
    partner.kill_process()
    network.isolate_nodes([returning_node], False)
    code, body = call_with_retries(survivor, "Append", {"payload": "eA==", "idempotency_key": "probe"}, 40)
    finish_check(
        ["no append within 40 s"] * (code != "ok"),
        f"Append: {code}; waiting_for: {survivor.get_status().get('waiting_for')}",
    )
