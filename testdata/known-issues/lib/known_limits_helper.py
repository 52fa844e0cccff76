"""Helpers for the reproductions of documented limits. They extend lacetest, verify_helper and faulty_member."""

import contextlib

import lacetest
from faulty_member import FaultyMember, get_hash
from verify_helper import *

IS_CONTROL = "--control" in sys.argv
LINK_OPEN, LINK_CUT, LINK_STALLED = 0, 1, 2


def run_stalling_proxy(listeners, link_states, byte_counts, _):
    """Replaces lacetest.run_proxy. A link in LINK_STALLED keeps its connections, and delivers their data once it is
    LINK_OPEN.
    """

    def copy_bytes(source, destination, link_index):
        try:
            while data := source.recv(1 << 16):
                while link_states[link_index] == LINK_STALLED:
                    time.sleep(0.005)
                if link_states[link_index] == LINK_CUT:
                    break
                byte_counts[link_index] += len(data)
                destination.sendall(data)
        except OSError:
            pass
        for end in source, destination:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    selector = selectors.DefaultSelector()
    for listener, link_index, port in listeners:
        selector.register(listener, selectors.EVENT_READ, (link_index, port))
    while True:
        for key, _ in selector.select():
            accepted, (link_index, port) = key.fileobj.accept()[0], key.data
            try:
                if link_states[link_index] == LINK_CUT:
                    raise OSError
                dialed = socket.create_connection(("127.0.0.1", port), 1)
            except OSError:
                accepted.close()
                continue
            dialed.settimeout(None)
            for end in accepted, dialed:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(copy_bytes, accepted, dialed, link_index)
            start_thread(copy_bytes, dialed, accepted, link_index)


lacetest.run_proxy = run_stalling_proxy


def run_offline(network, *arguments):
    """Runs a command without a profile. Returns (exit code, output)."""
    result = subprocess.run(
        [network.binary, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120
    )
    return result.returncode, result.stdout.decode(errors="replace").strip()


def run_client(network, organization_index, *arguments, **options):
    return network.run_command(organization_index, *map(str, arguments), **options)


def require_success(result):
    require(result[0] == 0, f"a command exits with {result[0]}: {result[1]}")
    return result[1]


def append_record(node, payload=b"record", **fields):
    return call_checked(
        node, "Append", {"payload": encode_base64(payload), "idempotency_key": os.urandom(8).hex(), **fields}
    )["id"]


def wait_for_block(nodes, block_id, timeout_s=30):
    for node in nodes:
        require(
            wait_until(lambda: has_block(node, block_id), timeout_s) is not None,
            f"node {node.name} lacks {block_id} after {timeout_s} s",
        )


def stop_nodes(nodes):
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.process.wait(60)
        node.process = None


def snapshot_data(nodes):
    """Takes a crash-consistent copy of each running node's data directory."""
    for node in nodes:
        node.pause_process()
    time.sleep(0.1)
    for node in nodes:
        shutil.copytree(
            node.data_directory, node.data_directory.with_name("snapshot"), ignore=shutil.ignore_patterns("RESERVE")
        )
    for node in nodes:
        node.resume_process()


def roll_back_data(node):
    shutil.rmtree(node.data_directory)
    node.data_directory.with_name("snapshot").rename(node.data_directory)


def restore_backup(network, nodes, backup_path):
    for node in nodes:
        node.kill_process()
    for node in nodes:
        node.wipe_data()
        require_success(run_offline(network, "restore", backup_path, "--config", node.config))


def get_roster_flags(network, amendment_directory=None):
    return ["--genesis", network.directory / "genesis.json"] + (
        ["--amendment", amendment_directory] if amendment_directory else []
    )


def export_amendments(network, organization_index):
    directory = Path(tempfile.mkdtemp(dir=network.root))
    require_success(run_client(network, organization_index, "amendment", "export", directory))
    return directory


def prepare_amendment(network, signer_indexes, *proposal, amendment_directory=None):
    """Proposes an amendment offline, and signs it with the root keys of signer_indexes. Returns its path."""
    path, flags = network.root / f"amendment-{os.urandom(4).hex()}.json", get_roster_flags(network, amendment_directory)
    require_success(run_offline(network, "amendment", "propose", *proposal, *flags, "-o", path))
    for index in signer_indexes:
        require_success(
            run_offline(
                network, "amendment", "sign", path, *flags, "--key", network.directory / f"org-{index}" / "root.key"
            )
        )
    return path


def list_revoked_names(node):
    return sorted(
        member["name"] for member in call_checked(node, "GetRoster")["members"] if member.get("revoked_after")
    )


def list_offender_names(node):
    return [entry["offender_name"] for entry in node.call_api("ListEvidence")[1].get("evidence") or []]


def list_governor_names(network, organization_index):
    output = require_success(
        run_client(network, organization_index, "--json", "member", "list", *get_roster_flags(network))
    )
    return sorted(entry["name"] for entry in json.loads(output)["governance"]["governors"])


def check_revocations(network, expected_names, settle_s=20):
    """Ends the check, which fails unless org-0 and org-1 show exactly expected_names as revoked after settle_s."""
    time.sleep(settle_s)
    observer = network.nodes[0]
    revoked_names = {nodes[0].member_name: list_revoked_names(nodes[0]) for nodes in network.organizations[:2]}
    print(
        "void_amendments:",
        observer.get_status().get("void_amendments"),
        "; governors:",
        list_governor_names(network, 0),
    )
    for name in set(expected_names) - set(revoked_names["org-0"]):
        disclosure = record_proposal(observer, [name])[1]
        request = {"proposal": {"disclosure": disclosure}, "verdict": "VERDICT_APPROVE", "wait": "10s"}
        call_with_retries(network.organizations[int(name[4:])][1], "RecordVerdict", request, 15)
        wait_until(lambda: get_state(observer, disclosure) == "approved", 5)
        print(f"state of a new decision that only {name} approves: {get_state(observer, disclosure)}")
    finish_check(
        [f"{name} shows only {names} as revoked" for name, names in revoked_names.items() if names != expected_names],
        f"accepted revocations: {expected_names}; in effect after {settle_s} s: {revoked_names}",
    )


def append_batch(node, record_count):
    prefix = os.urandom(8).hex()
    request = {
        "records": [{"payload": "eA==", "idempotency_key": f"{prefix}-{index}"} for index in range(record_count)]
    }
    for _ in range(50):
        results = call_checked(node, "BatchAppend", request)["results"]
        if all(result.get("receipt") for result in results):
            return [result["receipt"]["id"] for result in results]
        time.sleep(0.2)
    require(False, f"BatchAppend at node {node.name}: {results[0]}")
    return None
