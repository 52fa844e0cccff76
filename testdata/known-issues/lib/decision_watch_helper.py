"""Helpers of the checks that compare WatchDecisions with GetDecision across amendments."""

from lacetest import *

STATE_PREFIX = "DECISION_STATE_"


def call_until_available(node, method, request):
    for _ in range(200):
        code, body = node.call_api(method, request)
        if code not in ("unavailable", "transport"):
            break
        time.sleep(0.1)
    assert code == "ok", (method, body)
    return body


def get_state(node, proposal_id):
    return call_until_available(node, "GetDecision", {"proposal": {"id": proposal_id}})["decision"][
        "state"
    ].removeprefix(STATE_PREFIX)
