"""Additions to lacetest.py: the scripted member, a genesis with a smaller quota, and a node with a clock offset.

BUILD_DIRECTORY caches the helper programs, which are built through overlays that leave the checkout unchanged.
"""

import hmac

from lacetest import *


def require(condition, message):
    """Exits with status 2 if a setup step has failed."""
    if not condition:
        print("setup failed:", message, flush=True)
        sys.exit(2)


def call_with_retries(node, method, request=None, timeout_s=30):
    """Repeats a call while it is unavailable, and returns (code, body)."""
    deadline = get_time() + timeout_s
    while True:
        code, body = node.call_api(method, request, timeout_s + 5)
        if code not in ("unavailable", "transport") or get_time() > deadline:
            return code, body
        time.sleep(0.1)


def call_checked(node, method, request=None, timeout_s=30):
    code, body = call_with_retries(node, method, request, timeout_s)
    require(code == "ok", f"{method} at node {node.name}: {body}")
    return body


def has_block(node, block_id):
    return node.call_api("GetBlock", {"id": block_id})[0] == "ok"


def record_proposal(node, parties, terms=b'{"amount": "100.00"}', **rule):
    response = call_checked(
        node,
        "RecordProposal",
        {
            "record": {"terms": encode_base64(terms), "idempotency_key": os.urandom(8).hex()},
            "rule": {"parties": parties, **rule},
        },
    )
    return response["receipt"]["id"], response["disclosure"]


def get_state(node, disclosure):
    return (
        call_checked(node, "GetDecision", {"proposal": {"disclosure": disclosure}, "wait": "10s"})["decision"]["state"]
        .removeprefix("DECISION_STATE_")
        .lower()
    )


def kill_nodes(nodes):
    for node in nodes:
        node.kill_process()
