"""An organization that reaches only the creator of an honest backlog takes it at once, as far as the sponsors'
allowances pay.

5 honest members, a base of 2 MiB and the default rate. org-4 is cut off while org-0 appends about 11 bases within
its own limit, and org-1 to org-3 append once a second. Then only org-4's links to org-0 return. It must expose
org-0's last block within 35 s (the promise is 10 s; the rest allows for a loaded host). --control restores the
links to org-1 too.
"""

from verify_helper import *

BASE_BYTES, BYTES_PER_SECOND, RECORD_BYTES, LOAD_S = 2 << 20, 347_222, 33, 90

network = ScaledNetwork(5, 1024, is_proxied=True)
network.setup_environment = {"GENESIS_QUOTA": f"{BASE_BYTES} {BYTES_PER_SECOND}"}
with network:
    creator, returning = network.find_leader(0), network.organizations[4]
    first_id = call_checked(creator, "Append", {"idempotency_key": "first"})["id"]
    require(
        wait_until(lambda: all(has_block(node, first_id) for node in network.nodes), 20) is not None,
        "the first block has not spread",
    )
    network.isolate_nodes(returning)
    appenders = [Appender(nodes, interval_s=1, timeout_s=5) for nodes in network.organizations[1:4]]
    request, start, record_count, last_id = json.dumps({"records": [{}] * 1000}).encode(), get_time(), 0, None
    while get_time() - start < LOAD_S:
        ids = [
            result["receipt"]["id"]
            for result in call_checked(creator, "BatchAppend", request)["results"]
            if result.get("receipt")
        ]
        record_count, last_id = record_count + len(ids), ids[-1] if ids else last_id
        time.sleep(
            max(0.02, start + (record_count * RECORD_BYTES - BASE_BYTES / 3) / (0.7 * BYTES_PER_SECOND) - get_time())
        )
    time.sleep(3)
    for appender in appenders:
        appender.stop_appends()
    time.sleep(7)
    network.set_cut(returning, network.nodes[: 6 if "--control" in sys.argv else 3], False)
    delay_s = wait_until(lambda: all(has_block(node, last_id) for node in returning), 80, 0.3)
    failures = [] if delay_s is not None and delay_s <= 35 else ["org-0's last block is not exposed within 35 s"]
finish_check(
    failures,
    f"history of {record_count * RECORD_BYTES / BASE_BYTES:.1f} bases exposed after {delay_s and round(delay_s, 1)} s",
)
