"""Takes one settlement through two organizations, using only stubs generated from api/lacev1.

    apt install protobuf-compiler-grpc libprotobuf-dev python3-grpcio python3-protobuf
    protoc -I api --python_out=STUBS --grpc_python_out=STUBS \\
        --plugin=protoc-gen-grpc_python=/usr/bin/grpc_python_plugin api/lacev1/*.proto
    PYTHONPATH=STUBS python3 examples/python/settle.py PROPOSER/profile.toml COUNTERPARTY/profile.toml REFERENCE

Every step is idempotent, so the program can be repeated with the same reference.
"""

import itertools
import json
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc
from google.protobuf.duration_pb2 import Duration
from google.protobuf.message import Message
from lacev1 import decisions_pb2 as decisions
from lacev1 import records_pb2, status_pb2
from lacev1.service_pb2_grpc import LaceServiceStub

CALL_TIMEOUT_SECONDS = 15
RETRY_SECONDS = 60
RETRYABLE_CODES = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)
BLOCK_WAIT = Duration(seconds=10)


class Organization:
    """The three nodes of a profile. A call moves to the next node when one is unavailable."""

    def __init__(self, profile_path: Path) -> None:
        profile = tomllib.loads(profile_path.read_text())
        token = profile.get("token") or (profile_path.parent / profile["token_file"]).read_text().strip()
        credentials = grpc.composite_channel_credentials(
            grpc.ssl_channel_credentials((profile_path.parent / profile["ca_file"]).read_bytes()),
            grpc.access_token_call_credentials(token),
        )
        channels = [grpc.secure_channel(url.removeprefix("https://"), credentials) for url in profile["endpoints"]]
        self.stubs = itertools.cycle([LaceServiceStub(channel) for channel in channels])
        self.stub = next(self.stubs)

    def fail_over(self, error: grpc.RpcError, deadline: float) -> None:
        if error.code() not in RETRYABLE_CODES or time.monotonic() > deadline:
            raise error
        self.stub = next(self.stubs)
        time.sleep(0.1)

    def call(self, method: str, request: Message) -> Any:
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            try:
                return getattr(self.stub, method)(request, timeout=CALL_TIMEOUT_SECONDS)
            except grpc.RpcError as error:
                self.fail_over(error, deadline)

    def follow_changes(self, cursor: str = "") -> Iterator[decisions.DecisionChange]:
        """Yield each change once. An application stores response.cursor with the effects of the changes."""
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            try:
                for response in self.stub.WatchDecisions(decisions.WatchDecisionsRequest(cursor=cursor)):
                    yield from response.changes
                    cursor, deadline = response.cursor, time.monotonic() + RETRY_SECONDS
            except grpc.RpcError as error:
                self.fail_over(error, deadline)

    def wait_for_state(self, proposal_id: str, state: int) -> None:
        for change in self.follow_changes():
            if change.decision.id == proposal_id and change.decision.state == state:
                return


def main() -> None:
    proposer, counterparty = (Organization(Path(path)) for path in sys.argv[1:3])
    reference = sys.argv[3]

    party = counterparty.call("GetStatus", status_pb2.GetStatusRequest()).member
    terms = json.dumps({"reference": reference, "cents": 10_000}).encode()
    record = records_pb2.AppendRequest(kind="settlement", terms=terms, idempotency_key=reference)
    proposed = proposer.call(
        "RecordProposal", decisions.RecordProposalRequest(record=record, rule=decisions.Rule(parties=[party]))
    )
    proposal = decisions.Proposal(id=proposed.receipt.id)

    # The disclosure travels by the members' own channel.
    received = decisions.Proposal(disclosure=proposed.disclosure)
    reviewed = counterparty.call("GetDecision", decisions.GetDecisionRequest(proposal=received, wait=BLOCK_WAIT))
    print(f"{reviewed.decision.proposer_name} proposes {reviewed.terms.decode()}")
    counterparty.call(
        "RecordVerdict",
        decisions.RecordVerdictRequest(proposal=received, verdict=decisions.VERDICT_APPROVE, wait=BLOCK_WAIT),
    )

    proposer.wait_for_state(proposal.id, decisions.DECISION_STATE_APPROVED)
    proposer.call(
        "RecordVerdict",
        decisions.RecordVerdictRequest(proposal=proposal, verdict=decisions.VERDICT_COMMIT, wait=BLOCK_WAIT),
    )
    counterparty.wait_for_state(proposal.id, decisions.DECISION_STATE_COMMITTED)
    print(f"committed {proposal.id}")


if __name__ == "__main__":
    main()
