"""Whoever reads a node's disk must not be able to test a guess of an erased record's idempotency key.

No fault. --control tests a wrong guess.
"""

import hashlib

from decision_watch_helper import *

with Network(1) as network:
    node = network.nodes[0]
    record_id = call_until_available(node, "Append", {"payload": "AAAA", "idempotency_key": "customer-17"})["id"]
    call_until_available(node, "Erase", {"ids": [record_id]})
    call_until_available(node, "GetContent", {"id": record_id})
    time.sleep(5)
    guess = b"customer-18" if "--control" in sys.argv else b"customer-17"
    digest = hashlib.sha256(b"\0client/" + guess).digest()[:20]
    is_found = digest in (node.data_directory / "own" / "log").read_bytes()
    finish_check(["the guess is confirmed"] * is_found, f"own/log holds the hash of the guessed key: {is_found}")
