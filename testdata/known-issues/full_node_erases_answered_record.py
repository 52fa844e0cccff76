"""Erasing an own open proposal that has an answer is failed_precondition, also at a node whose disk is full.

Another program fills one follower's 128 MiB volume (tmpfs; needs root). A record without terms is disclosed
and approved, and then erased at that follower. --control fills no disk.
"""

from decision_watch_helper import *

with Network(2, is_started=False) as network:
    nodes, party = network.organizations[0], network.organizations[1][0]
    for node in nodes:
        network.mount_data(node, "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    network.start_nodes(network.nodes)
    block_id = call_until_available(nodes[0], "Append", {"payload": "AAAA"})["id"]
    leader = network.find_leader(0)
    full = next(node for node in nodes if node is not leader)
    reserve_path = full.data_directory / "RESERVE"
    require(wait_until(reserve_path.exists, 10) is not None, "setup: no RESERVE")
    time.sleep(1)
    if "--control" not in sys.argv:
        with open(full.data_directory / "other-program.bin", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(full.data_directory).free - (1 << 19))
        require(wait_until(lambda: not reserve_path.exists(), 10) is not None, "setup: RESERVE was not deleted")
        time.sleep(1)
    proposal = {"disclosure": call_until_available(leader, "Disclose", {"id": block_id})["disclosure"]}
    call_until_available(party, "RecordVerdict", {"proposal": proposal, "verdict": "VERDICT_APPROVE", "wait": "8s"})
    request = {"proposal": {"id": block_id}, "members": [party.member], "wait": "8s"}
    require(call_until_available(leader, "ListVerdicts", request)["verdicts"], "setup: the approval does not arrive")
    code, _ = full.call_api("Erase", {"ids": [block_id]})
    finish_check(["the answered record is erased"] * (code == "ok"), f"Erase: {code}, expected failed_precondition")
