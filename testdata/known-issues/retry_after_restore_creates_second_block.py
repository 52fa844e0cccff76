"""A retry with the same idempotency key creates no second block, also if the first block was adopted after a restore.

An append and a proposal follow the backup, and are repeated after the restore. The first receipt and a refusal are
both right. --control takes the backup after them.
"""

from known_limits_helper import *

with Network(2) as network:
    (nodes, peers), backup_path = network.organizations, network.root / "backup.tar"
    requests = {
        "Append": {"payload": "eA==", "idempotency_key": "record-1"},
        "RecordProposal": {"record": {"terms": "eA==", "idempotency_key": "payment-1"}, "rule": {"parties": ["org-1"]}},
    }
    append_record(nodes[0])
    require_success(run_client(network, 0, "backup", backup_path))

    def get_receipt_id(body):
        return body.get("receipt", body)["id"]

    first_ids = {
        method: get_receipt_id(call_checked(nodes[0], method, request)) for method, request in requests.items()
    }
    wait_for_block(peers, first_ids["RecordProposal"])
    if IS_CONTROL:
        require_success(run_client(network, 0, "backup", backup_path))
    restore_backup(network, nodes, backup_path)
    network.start_nodes(nodes)
    failures = []
    for method, request in requests.items():
        code, body = call_with_retries(nodes[0], method, request)
        if code == "ok" and get_receipt_id(body) != first_ids[method]:
            failures.append(
                f"{method} has created sequences {get_sequence(first_ids[method])} and {get_sequence(get_receipt_id(body))}"
            )
    finish_check(failures, f"second blocks: {failures}")
