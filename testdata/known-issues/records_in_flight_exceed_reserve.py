"""Erasures continue if another program fills both followers' volumes while more than their reserve is in flight."""

import json
import os
import subprocess
import time

from lacetest import Network, encode_base64, finish_check, start_thread, wait_until
from verify_helper import call_checked

VOLUME_MIB, RESERVE_BYTES, WRITER_COUNT = 256, 16 << 20, 4

with Network(2, is_proxied=True, is_started=False) as network:
    nodes = network.organizations[0]
    for node in nodes:
        network.mount_data(node, "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m,mode=700", "tmpfs")
    network.start_nodes(network.nodes)
    receipt = call_checked(nodes[0], "Append", {"payload": encode_base64(b"a small record")})
    record = {"payload": encode_base64(os.urandom(4_000_000)), "terms": encode_base64(os.urandom(1_000_000))}
    request = json.dumps(record).encode()
    # The reserve grows with the data.
    while any((node.data_directory / "RESERVE").stat().st_size < RESERVE_BYTES for node in nodes):
        nodes[0].call_api("Append", request)
        time.sleep(0.3)
    time.sleep(3)
    leader = network.find_leader(0)
    followers = [node for node in nodes if node is not leader]
    for node in followers:
        network.rate_limit[network.get_link_index(leader, node)] = 5_000_000
    log_path = leader.data_directory / "own/log"
    expected_bytes = log_path.stat().st_size + WRITER_COUNT * len(request) * 7 // 10
    threads = [start_thread(leader.call_api, "Append", request) for _ in range(WRITER_COUNT)]
    wait_until(lambda: log_path.stat().st_size >= expected_bytes, 1)
    for node in followers:
        status = os.statvfs(node.data_directory)
        filler_bytes = status.f_bavail * status.f_frsize - (1 << 20)
        subprocess.run(["fallocate", "-l", str(filler_bytes), str(node.data_directory / "filler")], check=False)
    for thread in threads:
        thread.join()
    time.sleep(15)
    erasure = {"ids": [receipt["id"]]}
    delay_s = wait_until(lambda: any(node.call_api("Erase", erasure)[0] == "ok" for node in nodes), 15, 1)
    finish_check(["Erase fails at all nodes"] * (delay_s is None), f"seconds until an erasure succeeds: {delay_s}")
