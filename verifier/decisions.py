"""Envelopes, rules and the state of a decision."""

import contextlib
import uuid
from typing import NamedTuple

from blocks import Block
from codec import (
    BlockID,
    InvalidError,
    Reader,
    check_ascending,
    check_bounds,
    compute_hash,
    decode_utf8,
    encode_domain,
    require,
)
from records import MAX_TIME, MIN_TIME, Disclosure, Part, compute_verdict_tag
from roster import Roster
from stamps import MAX_MINUTE, MICROSECONDS_PER_MINUTE, Stamp

PREFIX, TRADE_PREFIX = encode_domain("envelope"), encode_domain("trade")
KEY_MARKER = compute_hash("inbox-key")
RULE, SUBJECT, COPY, APPROVALS, NOTARIES = 1, 2, 4, 8, 16
MAX_PARTIES, MAX_NOTARIES = 1024, 7
CLOSED_STATES = {"commit": "committed", "cancel": "cancelled", "supersede": "superseded"}


class Rule(NamedTuple):
    parties: list[bytes]
    required_approvals: int
    deadline: int
    notaries: list[bytes]


class Trade(NamedTuple):
    kind: str
    reference: str


class Envelope(NamedTuple):
    rule: Rule | None
    subject: BlockID | None
    verdict: int
    copy: Disclosure | None
    approvals: list[BlockID]
    trade: Trade | None
    terms: bytes


class Proposal(NamedTuple):
    id: BlockID
    terms_salt: bytes
    rule: Rule | None
    trade: Trade | None

    def compute_tags(self, member: bytes) -> dict[bytes, str]:
        """Return the verdicts that member may give, by tag."""
        if self.rule and member not in [self.id.creator, *self.rule.parties]:
            return {}
        allowed = ("commit", "cancel", "supersede") if member == self.id.creator else ("approve", "reject")
        return {compute_verdict_tag(self.terms_salt, self.id, member, verdict): verdict for verdict in allowed}

    def find_verdict(self, block: Block) -> str | None:
        verdicts = self.compute_tags(block.id.creator) if block.tags else {}
        return next((verdicts[tag] for tag in block.tags if tag in verdicts), None)


def read_rule(reader: Reader, proposer: bytes, has_notaries: bool) -> Rule:
    parties = reader.read_list("parties", 1, MAX_PARTIES, lambda reader: reader.read_fixed(8))
    check_ascending("parties", parties)
    require(proposer not in parties, f"proposer {proposer.hex()} is one of the parties")
    required_approvals = reader.read_varint("required_approvals", 1, len(parties))
    deadline = check_bounds("deadline", int.from_bytes(reader.read_fixed(8), signed=True), MIN_TIME, MAX_TIME)
    notaries = []
    if has_notaries:
        notaries = reader.read_list("notaries", 1, MAX_NOTARIES, lambda reader: reader.read_fixed(8))
        check_ascending("notaries", notaries)
        require(len(notaries) % 2 == 1, f"rule has {len(notaries)} notaries, expected an odd number")
        require({proposer, *parties}.isdisjoint(notaries), "a notary is the proposer or a party")
        minute, remainder = divmod(deadline, MICROSECONDS_PER_MINUTE)
        require(not remainder and 0 <= minute <= MAX_MINUTE, "the deadline of a rule with notaries is no whole minute")
    return Rule(parties, required_approvals, deadline, notaries)


def read_id(reader: Reader) -> BlockID:
    return BlockID(reader.read_fixed(8), reader.read_varint("sequence", 1, 2**62 - 1), reader.read_fixed(32))


def read_copy(reader: Reader, subject: BlockID) -> Disclosure:
    metadata_digest, payload_digest = reader.read_fixed(32), reader.read_fixed(32)
    terms = Part(reader.read_fixed(32), reader.read_bytes("terms", 0, 2**31 - 1))
    terms_digest = compute_hash("part", subject.creator, bytes([1]), *terms)
    commitment = compute_hash("commitment", subject.creator, metadata_digest, terms_digest, payload_digest)
    return Disclosure(subject, commitment, {"terms": terms}, metadata_digest)


def split_trade(terms: bytes) -> tuple[Trade | None, bytes]:
    """Return the label at the start of terms, if it is well-formed, and the rest."""
    if terms.startswith(TRADE_PREFIX):
        reader = Reader(terms.removeprefix(TRADE_PREFIX))
        with contextlib.suppress(InvalidError):
            reference = str(uuid.UUID(bytes=reader.read_fixed(16)))
            return Trade(decode_utf8(reader.read_bytes("kind", 1, 255)), reference), reader.data[reader.offset :]
    return None, terms


def decode_envelope(creator: bytes, content: bytes) -> Envelope:
    if not content.startswith(PREFIX):
        return Envelope(None, None, 0, None, [], None, content)
    reader = Reader(content.removeprefix(PREFIX))
    flags = check_bounds("envelope flags", reader.read_u8(), 0, RULE | SUBJECT | COPY | APPROVALS | NOTARIES)
    require(flags & SUBJECT or not flags & (COPY | APPROVALS), "envelope has a copy or approvals without a subject")
    require(flags & RULE or not flags & NOTARIES, "envelope has notaries without a rule")
    rule = read_rule(reader, creator, bool(flags & NOTARIES)) if flags & RULE else None
    subject = read_id(reader) if flags & SUBJECT else None
    verdict = check_bounds("verdict", reader.read_u8(), 0, 5) if subject else 0
    copy = read_copy(reader, subject) if subject and flags & COPY else None
    approvals = reader.read_list("approvals", 1, MAX_PARTIES, read_id) if flags & APPROVALS else []
    rest = reader.data[reader.offset :]
    trade, terms = split_trade(rest) if rule and not subject and len(rule.parties) == 1 else (None, rest)
    return Envelope(rule, subject, verdict, copy, approvals, trade, terms)


def open_proposal(block_id: BlockID, terms: Part) -> Proposal:
    envelope = decode_envelope(block_id.creator, terms.content)
    return Proposal(block_id, terms.salt, envelope.rule, envelope.trade)


def derive_state(proposal: Proposal, answers: dict[BlockID, str], roster: Roster) -> str:
    """Return the state that answers give. They hold one verdict per member."""
    closed_state = next((CLOSED_STATES[verdict] for verdict in answers.values() if verdict in CLOSED_STATES), None)
    if closed_state is None and roster.get_member(proposal.id.creator).last_good_block is not None:
        return "disputed"
    if proposal.rule is None or closed_state in ("cancelled", "superseded"):
        return closed_state or "pending"
    return derive_rule_state(proposal.rule, closed_state, answers, roster)


def derive_rule_state(rule: Rule, closed_state: str | None, answers: dict[BlockID, str], roster: Roster) -> str:
    verdicts, party_count, required = list(answers.values()), len(rule.parties), rule.required_approvals
    unanswered_count = party_count - verdicts.count("approve") - verdicts.count("reject")
    if closed_state is None:
        verdicts = [verdict for block_id, verdict in answers.items() if not roster.is_revoked(block_id)]
        if party_count - verdicts.count("reject") < required:
            return "rejected"
    if verdicts.count("approve") >= required:
        return closed_state or "approved"
    return "pending" if verdicts.count("approve") + unanswered_count >= required else "disputed"


def derive_vote(rule: Rule, covers: list[tuple[Stamp, str]]) -> str | None:
    """Return a notary's vote, unless that is for expiry. covers has its first stamp and the verdict of each answer."""
    for stamp in sorted(stamp for stamp, _ in covers):
        verdicts = [verdict for other, verdict in covers if other.id.sequence <= stamp.id.sequence]
        if stamp.get_end() > rule.deadline:
            return None
        for verdict, state in CLOSED_STATES.items():
            if verdict in verdicts and (verdict != "commit" or verdicts.count("approve") >= rule.required_approvals):
                return state
    return None


def list_votes(rule: Rule, covers: list[tuple[Stamp, str]], roster: Roster) -> list[str | None]:
    """Return the vote, or None, of each notary that is not revoked."""
    return [
        derive_vote(rule, [each for each in covers if each[0].id.creator == notary])
        for notary in rule.notaries
        if notary not in roster.members or roster.members[notary].last_good_block is None
    ]


def derive_voted_state(rule: Rule, answers: dict[BlockID, str], votes: list[str | None], roster: Roster) -> str:
    """Return the state under a rule with notaries, given the result of list_votes."""
    revoked_count = len(rule.notaries) - len(votes)
    majority = len(rule.notaries) // 2 + 1
    for state in CLOSED_STATES.values():
        if votes.count(state) >= majority:
            return state
    # A bundle holds one closing block, so all its votes are equal.
    if revoked_count and sum(map(bool, votes)) + revoked_count >= majority:
        return "disputed"
    return derive_rule_state(rule, None, answers, roster)
