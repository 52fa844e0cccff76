"""Three running nodes, of which one is linked to both others, must serve appends and reads.

Node 2 is cut off for 6 s, so nodes 0 and 1 pair. The link between those two then fails, and node 2 returns to both. No process stops.
--control lets node 2 return 3 s before that link fails.
"""

from known_limits_helper import *

WAIT_S = 20
with Network(2, is_proxied=True) as network:
    nodes = network.organizations[0]
    appender = Appender(nodes)
    time.sleep(1)
    network.set_cut(nodes[2:], nodes[:2], True)
    time.sleep(6)
    if IS_CONTROL:
        network.set_cut(nodes[2:], nodes[:2], False)
        time.sleep(3)
    network.set_cut(nodes[:1], nodes[1:2], True)
    time.sleep(1)
    network.set_cut(nodes[2:], nodes[:2], False)
    count = len(appender.ids)
    delay_s = wait_until(lambda: len(appender.ids) > count + 3, WAIT_S)
    finish_check([f"no append succeeds for {WAIT_S} s"] * (delay_s is None), f"seconds until appends resume: {delay_s}")
