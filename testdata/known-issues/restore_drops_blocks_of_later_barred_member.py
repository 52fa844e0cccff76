"""A restore must keep the own blocks of its backup, also if the member has been barred since.

The member appends a record and takes a backup. It is then revoked with that block as its last good one, and
restored. After `lace override peers` the block must be readable and exportable, as its content is.

--control lets a peer point to the block before the backup.
"""

from operator_helper import *

with Network(3) as network:
    nodes, backup_path, amendment_path = (
        network.organizations[0],
        str(network.root / "backup.tar"),
        str(network.root / "amendment.json"),
    )
    genesis_flags = ["--genesis", str(network.directory / "genesis.json")]
    block_id = append_payloads(nodes[0], [b"record"])[0]
    time.sleep(1)
    if IS_CONTROL:
        append_records(network.organizations[1][0], [{"payload": "eA==", "references": [block_id]}])
        time.sleep(1)
    require_success(network.run_command(0, "backup", backup_path))
    require_success(
        network.run_command(
            1,
            "amendment",
            "propose",
            "revoke",
            "org-0",
            "--last-good-block",
            block_id,
            *genesis_flags,
            "-o",
            amendment_path,
        )
    )
    for index in 1, 2:
        require_success(
            run_offline(
                network,
                "amendment",
                "sign",
                amendment_path,
                *genesis_flags,
                "--key",
                network.directory / f"org-{index}" / "root.key",
            )
        )
    require_success(network.run_command(1, "amendment", "submit", amendment_path))
    wait_until(lambda: all("revoked" in node.get_status()["cluster"]["alarm"] for node in nodes), 60)

    stop_nodes(nodes)
    for node in nodes:
        node.wipe_data()
        require_success(run_offline(network, "restore", backup_path, "--config", node.config))
        node.start_process()
    wait_until(lambda: all("revoked" in node.get_status().get("cluster", {}).get("alarm", "") for node in nodes), 60)
    time.sleep(2)
    require_success(network.run_command(0, "override", "peers", "--node", "0", "--accept-risk"))
    require_success(call_with_retries(nodes[0], "GetContent", {"id": block_id}, 30))
    failures = []
    code, _ = call_with_retries(nodes[0], "GetBlock", {"id": block_id, "wait": "10s"}, 20)
    if code != "ok":
        failures.append(f"GetBlock is {code}")
    exit_code, output = network.run_command(0, "export", block_id)
    if exit_code != 0:
        failures.append(f"lace export fails: {output}")
    finish_check(failures, "; ".join(failures) or "the block is readable and exportable")
