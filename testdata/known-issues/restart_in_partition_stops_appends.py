"""An organization that is cut off from all others keeps appending, also after its three nodes restart together.

--control omits the restart.
"""

from known_limits_helper import *

with Network(2, is_proxied=True) as network:
    nodes = network.organizations[0]
    append_record(nodes[0])
    network.isolate_nodes(nodes)
    if not IS_CONTROL:
        for node in nodes:
            node.kill_process()
        for node in nodes:
            node.start_process()
    code, body = call_with_retries(nodes[0], "Append", {"payload": "eA==", "idempotency_key": "probe"}, 20)
    finish_check(["no append within 20 s"] * (code != "ok"), f"Append: {code}")
