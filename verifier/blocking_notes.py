"""The notes because of which a valid proof does not establish its claim."""

from audit import parse_time
from notes import Report

MAX_IDLE_MICROSECONDS = 3 * 24 * 3600 * 10**6


def has_blocking_note(report: Report) -> bool:
    codes = {note["code"] for note in report.get("notes", [])}
    if codes & {"withheld", "undated", "outcome_unproved"}:
        return True
    if commit := report.get("decision", {}).get("commit"):
        signed_ids = [commit["id"], *commit["approvals"]]
        revoked_ids = {answer["id"] for answer in report["decision"]["answers"] if "creator_revoked" in answer}
        is_unproved = "votes_missing" in codes or ("commit_unproved" in codes and "meets_rule" in commit)
        return is_unproved or not revoked_ids.isdisjoint(signed_ids)
    return "creator_revoked" in codes or ("distant_boundary" in codes and exceeds_idle_time(report))


def exceeds_idle_time(audit: Report) -> bool:
    start, end = parse_time(audit["from"]), parse_time(audit["before"])
    records = [audit[name] for name in ("preceding_record", "following_record") if name in audit]
    times = [parse_time(record["metadata"]["recorded_at"]) for record in records]
    return any(max(start - time, time - end) > max(end - start, MAX_IDLE_MICROSECONDS) for time in times)
