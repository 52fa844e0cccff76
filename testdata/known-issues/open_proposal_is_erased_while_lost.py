"""Erasing an own open proposal that has an answer is failed_precondition, also while a restore has lost its record.

The proposer restores a backup from before the proposal. --control restores one from after it.
"""

from known_limits_helper import *

with Network(2) as network:
    (nodes, peers), backup_path = network.organizations, network.root / "backup.tar"
    append_record(nodes[0])
    if not IS_CONTROL:
        require_success(run_client(network, 0, "backup", backup_path))
    proposal_id, disclosure = record_proposal(nodes[0], ["org-1"])
    verdict = {"proposal": {"disclosure": disclosure}, "verdict": "VERDICT_APPROVE", "wait": "10s"}
    call_checked(peers[0], "RecordVerdict", verdict)
    require(wait_until(lambda: get_state(nodes[0], disclosure) == "approved", 30) is not None, "no approval arrives")
    if IS_CONTROL:
        require_success(run_client(network, 0, "backup", backup_path))
    restore_backup(network, nodes, backup_path)
    network.start_nodes(nodes)
    code, body = call_with_retries(nodes[0], "Erase", {"ids": [proposal_id]})
    require(code in ("ok", "failed_precondition"), f"Erase answers {body}")
    finish_check(
        ["the open proposal is erased"] * (code == "ok"),
        f"Erase: {code}, expected failed_precondition; the decision is {get_state(peers[0], disclosure)} at the party",
    )
