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


def restore_backup(network, nodes, backup_path):
    for node in nodes:
        node.kill_process()
    for node in nodes:
        node.wipe_data()
        require_success(run_offline(network, "restore", backup_path, "--config", node.config))
