"""Erasing an own open proposal that has an answer is failed_precondition, since nobody could close it afterwards.

No fault. A record without terms is made with Append, disclosed and approved. --control uses
RecordProposal.
"""

from decision_watch_helper import *

with Network(2) as network:
    proposer, party = (nodes[0] for nodes in network.organizations)
    if "--control" in sys.argv:
        proposal_id = call_until_available(proposer, "RecordProposal", {"record": {"terms": "AAAA"}})["receipt"]["id"]
    else:
        proposal_id = call_until_available(proposer, "Append", {"payload": "AAAA"})["id"]
    proposal = {"disclosure": call_until_available(proposer, "Disclose", {"id": proposal_id})["disclosure"]}
    call_until_available(party, "RecordVerdict", {"proposal": proposal, "verdict": "VERDICT_APPROVE", "wait": "8s"})
    body = call_until_available(
        proposer, "ListVerdicts", {"proposal": {"id": proposal_id}, "members": [party.member], "wait": "8s"}
    )
    require(body["verdicts"], "setup: the approval does not arrive")
    erasure_code, _ = proposer.call_api("Erase", {"ids": [proposal_id]})
    closing_code, _ = proposer.call_api("RecordVerdict", {"proposal": {"id": proposal_id}, "verdict": "VERDICT_CANCEL"})
    time.sleep(1)
    failures = [f"the decision stays {get_state(party, proposal_id)} at the party"] * (
        erasure_code != "failed_precondition"
    )
    finish_check(failures, f"Erase: {erasure_code}, expected failed_precondition; then cancel: {closing_code}")
