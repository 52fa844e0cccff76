"""Two nodes with intact disks accept appends beside a dead one, also if one of them restarts at the moment of its
death.

--control restarts the node after the two have paired.
"""

from known_limits_helper import *

with Network(2) as network:
    restarted_node, survivor, dead_node = network.organizations[0]
    append_record(survivor)
    dead_node.kill_process()
    if IS_CONTROL:
        wait_until(lambda: survivor.get_status().get("cluster", {}).get("paired"), 20)
    restarted_node.kill_process()
    restarted_node.start_process()
    code, body = call_with_retries(survivor, "Append", {"payload": "eA==", "idempotency_key": "probe"}, 20)
    finish_check(["no append within 20 s"] * (code != "ok"), f"Append: {code}")
