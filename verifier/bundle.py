"""Verification of a bundle, in the steps of docs/format.md."""

import base64
import contextlib
import datetime
from collections.abc import Sequence
from functools import partial

from blocks import Block, Range, check_signing_keys, find_conflict, read_verified_attestation
from codec import (
    BlockID,
    InvalidError,
    check_bounds,
    check_type,
    decode_whole,
    parse_base64,
    parse_block_id,
    parse_hex,
    parse_json,
    parse_list,
    parse_object,
    require,
)
from decisions import (
    CLOSED_STATES,
    KEY_MARKER,
    PREFIX,
    Envelope,
    Proposal,
    Rule,
    decode_envelope,
    derive_state,
    derive_voted_state,
    list_votes,
    open_proposal,
)
from notes import NO_REQUIREMENT, Notes, Report, Requirement
from records import (
    MIN_TIME,
    VERDICTS,
    Part,
    compute_erasure_tag,
    derive_erasure_key,
    parse_disclosure,
    read_metadata,
)
from roster import Roster, read_update
from stamps import find_covers, list_stamps, parse_stamp

STATUSES = ("disclosed", "empty", "erased", "lost", "withheld")


def format_time(microseconds: int) -> str:
    time = datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=microseconds)
    return time.isoformat(timespec="microseconds").rstrip("0").rstrip(".") + "Z"


def describe_metadata(content: bytes) -> Report:
    metadata = decode_whole(content, read_metadata)
    report: Report = {"kind": metadata.kind, "recorded_at": format_time(metadata.recorded_at)}
    if metadata.effective_at != MIN_TIME:
        report["effective_at"] = format_time(metadata.effective_at)
    return report


def describe_rule(rule: Rule) -> Report:
    report: Report = {"parties": [party.hex() for party in rule.parties], "required_approvals": rule.required_approvals}
    if rule.deadline != MIN_TIME:
        report["deadline"] = format_time(rule.deadline)
    if rule.notaries:
        report["notaries"] = [notary.hex() for notary in rule.notaries]
    return report


def get_deadline(rule: Rule | None, verdict: str) -> int | None:
    return rule.deadline if rule and rule.deadline != MIN_TIME and verdict in ("approve", "commit") else None


def has_key_tags(block: Block) -> bool:
    return len(block.tags) == 2 and block.tags[0] == KEY_MARKER


class AttestedBlocks:
    """The blocks of a bundle's attestations, with what the bundle proves about their records."""

    def __init__(self, roster: Roster, ranges: list[Range]) -> None:
        self.roster = roster
        self.blocks = {block.id: block for signed in ranges for block in signed.blocks}
        self.opened_parts: dict[BlockID, dict[str, Part]] = {}
        self.metadata_digests: dict[BlockID, bytes] = {}
        self.envelopes: dict[BlockID, Envelope] = {}
        self.proposals: dict[BlockID, Proposal] = {}
        self.erased_ids: set[BlockID] = set()
        self.erasure_tags: set[bytes] = set()
        self.lost_ids: set[BlockID] = set()
        self.unproved_erasure_ids: set[BlockID] = set()
        self.ids_by_position: dict[tuple[bytes, int], BlockID] = {}
        for signed in ranges:
            for block_id in signed.list_attested_ids():
                other_id = self.ids_by_position.setdefault(block_id[:2], block_id)
                require(other_id == block_id, f"blocks {block_id} and {other_id} conflict")
        check_signing_keys(ranges)
        self.last_sequence_by_tag = {
            (block_id.creator, tag): block_id.sequence
            for block_id in sorted(self.blocks)
            for tag in self.blocks[block_id].tags
        }

    def get_block(self, block_id: BlockID) -> Block:
        require(block_id in self.blocks, f"block {block_id} is not attested")
        return self.blocks[block_id]

    def add_disclosure(self, value: object) -> None:
        block_id, commitment, parts, metadata_digest = parse_disclosure(value)
        require(self.get_block(block_id).commitment == commitment, f"disclosure does not match block {block_id}")
        require(block_id not in self.opened_parts, f"block {block_id} has two disclosures")
        if "metadata" in parts:
            decode_whole(parts["metadata"].content, read_metadata)
        self.opened_parts[block_id], self.metadata_digests[block_id] = parts, metadata_digest
        if terms := parts.get("terms"):
            self.envelopes[block_id] = decode_envelope(block_id.creator, terms.content)
            self.proposals[block_id] = open_proposal(block_id, terms)
            copy = self.envelopes[block_id].copy
            if copy and copy.block_id in self.blocks and self.blocks[copy.block_id].commitment == copy.commitment:
                with contextlib.suppress(InvalidError):
                    self.proposals[copy.block_id] = open_proposal(copy.block_id, copy.parts["terms"])

    def add_loss(self, value: object) -> None:
        block_id = parse_block_id(value)
        require(self.get_block(block_id).commitment, f"block {block_id} has no record to lose")
        require(block_id not in self.opened_parts, f"lost block {block_id} has a disclosure")
        self.lost_ids.add(block_id)

    def add_unproved_erasure(self, value: object) -> None:
        block_id = parse_block_id(value)
        require(self.get_block(block_id).commitment, f"block {block_id} has no record to erase")
        require(block_id not in self.lost_ids, f"block {block_id} is both lost and erased")
        require(self.opened_parts.get(block_id, {}).keys() <= {"metadata"}, f"erased block {block_id} opens content")
        self.unproved_erasure_ids.add(block_id)

    def add_erasure(self, value: object) -> None:
        fields = parse_object(value, "block key")
        block_id, key = parse_block_id(fields["block"]), parse_hex(fields["key"])
        require(self.get_block(block_id).commitment, f"block {block_id} has no record to erase")
        tag = compute_erasure_tag(key, block_id.sequence)
        tag_sequence = self.last_sequence_by_tag.get((block_id.creator, tag), 0)
        require(tag_sequence > block_id.sequence, f"no later block has the erasure tag of {block_id}")
        if metadata := self.opened_parts.get(block_id, {}).get("metadata"):
            require(key == derive_erasure_key(metadata.salt), f"erasure key of {block_id} is not from its salt")
        self.erased_ids.add(block_id)
        self.erasure_tags.add(tag)

    def get_status(self, block: Block) -> str:
        if block.commitment is None:
            return "empty"
        if block.id in self.erased_ids:
            return "erased"
        if block.id in self.unproved_erasure_ids:
            return "erased_unproved"
        if block.id in self.lost_ids:
            return "lost"
        return "disclosed" if self.opened_parts.get(block.id) else "withheld"

    def describe_block(self, block: Block) -> Report:
        name = self.roster.get_member(block.id.creator).description.name
        report: Report = {"id": str(block.id), "creator_name": name, "status": self.get_status(block)}
        if self.roster.get_member(block.id.creator).last_good_block is not None:
            report["creator_revoked"] = True
        if self.roster.is_revoked(block.id):
            report["revoked"] = True
        for part_name, (_, content) in self.opened_parts.get(block.id, {}).items():
            if part_name == "metadata":
                report[part_name] = describe_metadata(content)
            else:
                shown = self.envelopes[block.id].terms if part_name == "terms" else content
                report[part_name] = base64.b64encode(shown).decode()
        return report

    def find_answers(self, proposal: Proposal, notes: Notes) -> dict[BlockID, str]:
        """Return each member's answer, in the order of the block IDs, and note its other verdicts."""
        verdicts_by_member: dict[bytes, list[tuple[Block, str]]] = {}
        for block_id, block in sorted(self.blocks.items()):
            if verdict := proposal.find_verdict(block):
                verdicts_by_member.setdefault(block_id.creator, []).append((block, verdict))
        answers = {}
        for verdicts in verdicts_by_member.values():
            index = 0
            if not self.blocks[proposal.id].tags and not proposal.rule:
                has_reference = [proposal.id in block.references for block, _ in verdicts]
                notes.add_codes(verdicts[0][0].id, ambiguous_verdict=not has_reference[0])
                index = has_reference.index(True) if any(has_reference) else 0
            for block, _ in verdicts[index + 1 :]:
                notes.add_codes(block.id, repeated_verdict=True)
            if proposal.rule and proposal.rule.notaries:
                index = next((i for i, (_, verdict) in enumerate(verdicts) if verdict == "approve"), 0)
            answers[verdicts[index][0].id] = verdicts[index][1]
        return answers

    def check_verdict_time(self, answer_id: BlockID, proposal: Proposal, verdict: str, notes: Notes) -> None:
        openings = [self.opened_parts.get(block_id, {}).get("metadata") for block_id in (proposal.id, answer_id)]
        times = [decode_whole(opening.content, read_metadata).recorded_at for opening in openings if opening]
        deadline = get_deadline(proposal.rule, verdict)
        is_late = deadline is not None and any(time > deadline for time in times)
        notes.add_codes(answer_id, backdated=times != sorted(times), late=is_late)

    def has_gap_before(self, answer_id: BlockID, proposal_id: BlockID) -> bool:
        creator = answer_id.creator
        start = proposal_id.sequence if creator == proposal_id.creator and proposal_id < answer_id else 1
        positions = ((creator, sequence) for sequence in range(start, answer_id.sequence))
        return any(self.ids_by_position.get(position) not in self.blocks for position in positions)

    def check_answers(self, proposal: Proposal, report: Report, notes: Notes) -> None:
        named = []
        if commit := report.get("commit"):
            named = commit["approvals"]
            has_notaries = proposal.rule and proposal.rule.notaries
            notes.add_codes(commit["id"], commit_unproved=not has_notaries and not commit.get("meets_rule", named))
        if proposal.rule and len(proposal.rule.parties) > 1 and not proposal.rule.notaries:
            named = []  # An earlier rejection voids even a named approval.
        is_closed = False
        for answer in report["answers"]:
            answer_id, verdict = parse_block_id(answer["id"]), answer["verdict"]
            is_closed |= answer_id.creator == proposal.id.creator
            self.check_verdict_time(answer_id, proposal, verdict, notes)
            notes.add_codes(
                answer_id,
                metadata_unopened="metadata" not in answer and get_deadline(proposal.rule, verdict) is not None,
                creator_revoked="creator_revoked" in answer,
                chain_gap=answer["id"] not in named and self.has_gap_before(answer_id, proposal.id),
            )
        notes.add_codes(
            proposal.id,
            no_closing=not is_closed,
            no_rule=not proposal.rule,
            missing_verdict="missing_parties" in report,
        )

    def has_random_tag(self, block: Block) -> bool:
        """Return whether the opened terms are those of a proposal, an import or an inbox key."""
        if block.id not in self.envelopes or self.envelopes[block.id].verdict:
            return False
        return self.opened_parts[block.id]["terms"].content.startswith(PREFIX) or not block.references

    def check_interval_block(self, entry: Report, notes: Notes) -> None:
        block = self.blocks[parse_block_id(entry["id"])]
        notes.check_record(entry, has_key_tags(block))
        inbox_tags = (KEY_MARKER, self.metadata_digests.get(block.id))
        other_tag_count = sum(tag not in self.erasure_tags and tag not in inbox_tags for tag in block.tags)
        readable_count = int("verdict" in entry or self.has_random_tag(block))
        notes.add_codes(block.id, unreadable_tag=other_tag_count > readable_count and not parse_stamp(block))
        if proposal_id := entry.get("proposal"):
            self.check_verdict_time(block.id, self.proposals[parse_block_id(proposal_id)], entry["verdict"], notes)
            notes.add_codes(block.id, repeated_verdict=proposal_id in notes.answered_proposals)
            notes.answered_proposals.add(proposal_id)

    def describe_commit(self, commit: BlockID, rule: Rule | None, answers: dict[BlockID, str]) -> Report:
        named = [
            *self.blocks[commit].references,
            *(self.envelopes[commit].approvals if commit in self.envelopes else []),
        ]
        approvals = [
            str(block_id) for block_id, verdict in answers.items() if verdict == "approve" and block_id in named
        ]
        report: Report = {"id": str(commit), "approvals": approvals}
        if rule:
            report["meets_rule"] = len(approvals) >= rule.required_approvals
        return report

    def describe_decision(self, value: object, notes: Notes) -> Report:
        decision = self.get_block(parse_block_id(value))
        report = self.describe_block(decision)
        notes.check_record(report, has_key_tags(decision))
        proposal = self.proposals.get(decision.id)
        if proposal is None:
            referencing = [block for _, block in sorted(self.blocks.items()) if decision.id in block.references]
            tagged = [block for block in referencing if block.tags and not parse_stamp(block)]
            for block in tagged:
                notes.add_codes(block.id, unreadable_tag=True)
            return report | {"answers": [self.describe_block(block) for block in tagged]}
        if (envelope := self.envelopes.get(decision.id)) and envelope.verdict == VERDICTS["supersede"]:
            report["supersedes"] = str(envelope.subject)
        answers = self.find_answers(proposal, notes)
        report["answers"] = [
            self.describe_block(self.blocks[block_id]) | {"verdict": verdict} for block_id, verdict in answers.items()
        ]
        report["state"] = derive_state(proposal, answers, self.roster)
        if rule := proposal.rule:
            report["rule"] = describe_rule(rule)
            if rule.notaries:
                stamps = list_stamps(self.roster, self.blocks)
                covers = [
                    (stamp, verdict)
                    for block_id, verdict in answers.items()
                    for stamp in find_covers(stamps, self.blocks, block_id)
                ]
                votes = list_votes(rule, covers, self.roster)
                report["state"] = derive_voted_state(rule, answers, votes, self.roster)
                is_closed = report["state"] in CLOSED_STATES.values()
                closings = [block_id for block_id in answers if block_id.creator == decision.id.creator]
                is_proved = all(votes) and not any(self.has_gap_before(closing, decision.id) for closing in closings)
                notes.add_codes(decision.id, votes_missing=not is_closed, outcome_unproved=is_closed and not is_proved)
            if proposal.trade:
                report["trade"] = proposal.trade._asdict()
            answered = {block_id.creator for block_id in answers}
            if missing_parties := [party.hex() for party in rule.parties if party not in answered]:
                report["missing_parties"] = missing_parties
        for block_id, verdict in answers.items():
            if verdict == "commit":
                report["commit"] = self.describe_commit(block_id, rule, answers)
        self.check_answers(proposal, report, notes)
        return report

    def describe_stamps(self, target: BlockID, notes: Notes) -> Report:
        covers = find_covers(list_stamps(self.roster, self.blocks), self.blocks, target)
        if date := notes.required.date:
            notes.add_codes(target, undated=not date.is_met(self.roster, covers))
        stamps = [
            {
                "id": str(stamp.id),
                "creator_name": self.roster.get_member(stamp.id.creator).description.name,
                "before": format_time(stamp.get_end()),
            }
            for stamp in covers
        ]
        return {"stamps": stamps} if stamps else {}

    def describe_interval(self, value: object) -> Report:
        fields = parse_object(value, "first_sequence last_block")
        blocks = [self.get_block(parse_block_id(fields["last_block"]))]
        creator, last_sequence, _ = blocks[0].id
        first_sequence = check_bounds("first_sequence", check_type(fields["first_sequence"], int), 1, last_sequence)
        # No two attested hashes conflict, so the ID at a position is the previous_hash of the block after it.
        for sequence in range(last_sequence - 1, first_sequence - 1, -1):
            blocks.append(self.get_block(self.ids_by_position[creator, sequence]))
        statuses = [self.get_status(block) for block in blocks]
        verdicts = {
            tag: {"verdict": verdict, "proposal": str(proposal.id)}
            for proposal in self.proposals.values()
            for tag, verdict in proposal.compute_tags(creator).items()
        }
        return {
            "counts": {status: statuses.count(status) for status in (*STATUSES, *set(statuses))},
            "blocks": [
                self.describe_block(block) | next((verdicts[tag] for tag in block.tags if tag in verdicts), {})
                for block in reversed(blocks)
            ],
            "previous_hash": self.ids_by_position[creator, first_sequence - 1].hash.hex(),
        }


def describe_equivocation(roster: Roster, ranges: list[Range], value: object) -> Report:
    offender = parse_hex(value, 8)
    require(len(ranges) == 2, f"equivocation claim has {len(ranges)} attestations, expected 2")
    block_ids = find_conflict(*ranges)
    require(block_ids[0].creator == offender, f"attestations are not by member {offender.hex()}")
    name = roster.get_member(offender).description.name
    return {"offender": offender.hex(), "offender_name": name, "blocks": [str(block_id) for block_id in block_ids]}


def verify_bundle(
    genesis_file: bytes, bundle_file: bytes, supplied: Sequence[bytes] = (), required: Requirement = NO_REQUIREMENT
) -> Report:
    """Return what the bundle proves, given the reader's amendments in supplied, or raise InvalidError."""
    notes = Notes(required)
    report, attested = verify_claim(genesis_file, bundle_file, supplied, notes)
    require("equivocation" not in report or not required.parts, "a proof of equivocation has no parts to require")
    require("equivocation" not in report or not required.date, "a proof of equivocation has no date")
    for entry in report.get("interval", {}).get("blocks", []):
        attested.check_interval_block(entry, notes)
    if "equivocation" not in report:
        target = report.get("decision") or report["interval"]["blocks"][-1]
        report |= attested.describe_stamps(parse_block_id(target["id"]), notes)
    return report | notes.describe_notes()


def verify_claim(
    genesis_file: bytes, bundle_file: bytes, supplied: Sequence[bytes], notes: Notes
) -> tuple[Report, AttestedBlocks]:
    """Leave the notes of an interval to the caller, because an audit covers only some of the blocks."""
    roster = Roster(genesis_file)
    fields = parse_object(
        parse_json(bundle_file),
        "format network attestations",
        "decision interval equivocation amendments disclosures erasures lost unproved_erasures",
    )
    require(fields["format"] == "lace-bundle/1", f"bundle has the format {fields['format']!r}")
    claims = fields.keys() & {"decision", "interval", "equivocation"}
    require(len(claims) == 1, f"bundle has {len(claims)} claims, expected 1")
    (claim,) = claims
    require(parse_hex(fields["network"]) == roster.network_id, "bundle belongs to another network")
    amendments = parse_list(fields.get("amendments", []), parse_base64)
    try:
        for encoding in supplied:
            roster.apply_update(encoding)
        supplied_hashes = set(roster.amendments)
        for encoding in amendments:
            roster.apply_update(encoding)
        grant_hashes = {update.hash for update in roster.amendments.values() if supplied and update.only_grants()}
        roster.finish_updates(grant_hashes - supplied_hashes)
    except InvalidError as error:
        require(not supplied, f"if the supplied amendments are outdated, export them again: {error}")
        raise
    hashes = {decode_whole(encoding, read_update).hash for encoding in amendments}
    require(
        len(hashes & roster.amendments.keys()) == len(amendments), "amendment is repeated, or is an endpoint update"
    )
    read_attestation = partial(read_verified_attestation, roster=roster)
    ranges = [decode_whole(encoding, read_attestation) for encoding in parse_list(fields["attestations"], parse_base64)]
    disclosures, erasures, losses, unproved_erasures = (
        check_type(fields.get(name, []), list) for name in ("disclosures", "erasures", "lost", "unproved_erasures")
    )

    if claim == "equivocation":
        record_entries = disclosures + erasures + losses + unproved_erasures
        require(not record_entries, "equivocation claim has a disclosure, an erasure or a loss")
        attested, result = AttestedBlocks(roster, []), describe_equivocation(roster, ranges, fields[claim])
    else:
        attested = AttestedBlocks(roster, ranges)
        for disclosure in disclosures:
            attested.add_disclosure(disclosure)
        for erasure in erasures:
            attested.add_erasure(erasure)
        for loss in losses:
            attested.add_loss(loss)
        for erasure in unproved_erasures:
            attested.add_unproved_erasure(erasure)
        if claim == "decision":
            result = attested.describe_decision(fields[claim], notes)
        else:
            result = attested.describe_interval(fields[claim])
    return {"network": roster.network_id.hex(), claim: result}, attested
