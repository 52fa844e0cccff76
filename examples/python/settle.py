"""Takes one settlement through two organizations. gateway.py has the setup.

    PYTHONPATH=STUBS python3 examples/python/settle.py GATEWAY TOKEN_FILE PARTY_GATEWAY PARTY_TOKEN_FILE REFERENCE

Every step is idempotent, so the program can be repeated with the same reference.
"""

import json
import sys
from typing import Any

from gateway import connect_gateway
from google.protobuf.duration_pb2 import Duration
from lacev1 import decisions_pb2 as decisions
from lacev1 import records_pb2, status_pb2

BLOCK_WAIT = Duration(seconds=10)


def wait_for_state(api: Any, proposal_id: str, state: int) -> None:
    for response in api.WatchDecisions(decisions.WatchDecisionsRequest()):
        if any(change.decision.id == proposal_id and change.decision.state == state for change in response.changes):
            return


def main() -> None:
    proposer, counterparty = connect_gateway(*sys.argv[1:3]), connect_gateway(*sys.argv[3:5])
    reference = sys.argv[5]

    party = counterparty.GetStatus(status_pb2.GetStatusRequest()).member
    terms = json.dumps({"reference": reference, "cents": 10_000}).encode()
    record = records_pb2.AppendRequest(kind="settlement", terms=terms, idempotency_key=reference)
    rule = decisions.Rule(parties=[party])
    proposed = proposer.RecordProposal(decisions.RecordProposalRequest(record=record, rule=rule))
    proposal = decisions.Proposal(id=proposed.receipt.id)

    # The disclosure travels by the members' own channel.
    received = decisions.Proposal(disclosure=proposed.disclosure)
    reviewed = counterparty.GetDecision(decisions.GetDecisionRequest(proposal=received, wait=BLOCK_WAIT))
    print(f"{reviewed.decision.proposer_name} proposes {reviewed.terms.decode()}")
    counterparty.RecordVerdict(
        decisions.RecordVerdictRequest(proposal=received, verdict=decisions.VERDICT_APPROVE, wait=BLOCK_WAIT)
    )

    wait_for_state(proposer, proposal.id, decisions.DECISION_STATE_APPROVED)
    proposer.RecordVerdict(
        decisions.RecordVerdictRequest(proposal=proposal, verdict=decisions.VERDICT_COMMIT, wait=BLOCK_WAIT)
    )
    wait_for_state(counterparty, proposal.id, decisions.DECISION_STATE_COMMITTED)
    print(f"committed {proposal.id}")


if __name__ == "__main__":
    main()
