"""Helpers for the checks of operator procedures. They extend lacetest."""

from lacetest import *

IS_CONTROL = "--control" in sys.argv


def run_offline(network, *arguments, binary=None, timeout_s=120):
    """Runs a command that needs no profile. Returns (exit code, output)."""
    result = subprocess.run(
        [binary or network.binary, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        timeout=timeout_s,
    )
    return result.returncode, result.stdout.decode(errors="replace").strip()


def require_success(result):
    if result[0] not in (0, "ok"):
        raise RuntimeError(f"a set-up step failed: {result}")
    return result[1]


def stop_nodes(nodes):
    for node in nodes:
        if node.process:
            node.process.terminate()
    for node in nodes:
        if node.process:
            node.process.wait(30)
            node.process = None


def call_with_retries(node, method, request, timeout_s=60):
    """Repeats a call after unavailable or a transport error. Returns (code, body)."""
    deadline = get_time() + timeout_s
    while True:
        code, body = node.call_api(method, request, 30)
        if code not in ("unavailable", "transport") or get_time() > deadline:
            return code, body
        time.sleep(0.1)


def append_records(node, records):
    """Appends records exactly once and returns their IDs."""
    prefix = os.urandom(8).hex()
    request = {"records": [{"idempotency_key": f"{prefix}-{index}", **record} for index, record in enumerate(records)]}
    for _ in range(100):
        results = require_success(call_with_retries(node, "BatchAppend", request))["results"]
        if all(result.get("receipt") for result in results):
            return [result["receipt"]["id"] for result in results]
        time.sleep(0.2)
    raise RuntimeError(f"BatchAppend fails: {next(result for result in results if not result.get('receipt'))}")


def append_payloads(node, payloads):
    return append_records(node, [{"payload": encode_base64(payload)} for payload in payloads])
