"""A decision is not `committed` on an approval that the governors have declared untrusted.

org-2's key approves a proposal, which org-0 commits. The governors then revoke org-2 and trust none of its blocks.
--control omits the commit.
"""

from known_limits_helper import *

with Network(3) as network:
    proposer, party = network.organizations[0][0], network.organizations[2][0]
    proposal_id, disclosure = record_proposal(proposer, ["org-2"])
    approval = {"proposal": {"disclosure": disclosure}, "verdict": "VERDICT_APPROVE", "wait": "10s"}
    call_checked(party, "RecordVerdict", approval)
    require(wait_until(lambda: get_state(proposer, disclosure) == "approved", 30) is not None, "no approval arrives")
    if not IS_CONTROL:
        call_checked(proposer, "RecordVerdict", {"proposal": {"id": proposal_id}, "verdict": "VERDICT_COMMIT"})
    revocation = prepare_amendment(network, (0, 1), "revoke", "org-2", "--last-good-block", "none")
    require_success(run_client(network, 0, "amendment", "submit", revocation))
    wait_until(lambda: get_state(proposer, disclosure) == "disputed", 5)
    state = get_state(proposer, disclosure)
    finish_check(["the untrusted approval counts"] * (state == "committed"), f"the state is {state}")
