"""Additions to lacetest.py: the scripted member, a genesis with a smaller quota, and a node with a clock offset.

BUILD_DIRECTORY caches the helper programs, which are built through overlays that leave the checkout unchanged.
"""

import hmac

from lacetest import *


def require(condition, message):
    """Exits with status 2 if a setup step has failed."""
    if not condition:
        print("setup failed:", message, flush=True)
        sys.exit(2)


def build_program(network, name, package, replacements):
    output_path = Path(os.environ.get("BUILD_DIRECTORY", network.root)) / name
    if not output_path.exists():
        overlay_path = network.root / f"{name}.json"
        overlay_path.write_text(
            json.dumps({"Replace": {os.path.abspath(key): str(value) for key, value in replacements.items()}})
        )
        subprocess.run(["go", "build", "-overlay", overlay_path, "-o", output_path, package], check=True)
    return str(output_path)


def build_instrumented_lace(network):
    """Builds lace with two additions: CLOCK_OFFSET shifts the event loops' clock, and GENESIS_QUOTA sets the devnet's
    quota.
    """
    replacements = {}
    for path, old, new in (
        (
            "internal/base/eventloop/runner.go",
            "{ return time.Now() }",
            '{ return time.Now().Add(clockOffset) }\n\nvar clockOffset, _ = time.ParseDuration(environment.Getenv("CLOCK_OFFSET"))',
        ),
        (
            "internal/cli/devnet/network.go",
            "\tif plan.Settings != nil {",
            '\t_, _ = scanner.Sscan(environment.Getenv("GENESIS_QUOTA"), &n.Genesis.Settings.Quota.BaseBytes, &n.Genesis.Settings.Quota.BytesPerSecond)\n\tif plan.Settings != nil {',
        ),
    ):
        text = Path(path).read_text()
        require(old in text, f"{path} does not contain {old!r}")
        imports = 'import (\n\tenvironment "os"\n' + '\tscanner "fmt"\n' * ("scanner" in new)
        replacements[path] = network.root / Path(path).name
        replacements[path].write_text(text.replace(old, new, 1).replace("import (\n", imports, 1))
    return build_program(network, "lace-instrumented", "./cmd/lace", replacements)


class ScaledNetwork(Network):
    """A network of unmodified nodes whose genesis divides the default quota's base and rate by divisor."""

    def __init__(self, organization_count, divisor, **options):
        def select_binary(network):
            network.binary = build_instrumented_lace(network)

        super().__init__(
            organization_count,
            build_function=select_binary,
            setup_environment={"GENESIS_QUOTA": f"{2**33 // divisor} {347222 // divisor}" if divisor > 1 else ""},
            **options,
        )

    def create_directory(self):
        super().create_directory()
        self.binary = os.environ.get("LACE_BINARY") or build_program(self, "lace", "./cmd/lace", {})


def call_with_retries(node, method, request=None, timeout_s=30):
    """Repeats a call while it is unavailable, and returns (code, body)."""
    deadline = get_time() + timeout_s
    while True:
        code, body = node.call_api(method, request, timeout_s + 5)
        if code not in ("unavailable", "transport") or get_time() > deadline:
            return code, body
        time.sleep(0.1)


def call_checked(node, method, request=None, timeout_s=30):
    code, body = call_with_retries(node, method, request, timeout_s)
    require(code == "ok", f"{method} at node {node.name}: {body}")
    return body


def has_block(node, block_id):
    return node.call_api("GetBlock", {"id": block_id})[0] == "ok"


def record_proposal(node, parties, terms=b'{"amount": "100.00"}', **rule):
    response = call_checked(
        node,
        "RecordProposal",
        {
            "record": {"terms": encode_base64(terms), "idempotency_key": os.urandom(8).hex()},
            "rule": {"parties": parties, **rule},
        },
    )
    return response["receipt"]["id"], response["disclosure"]


def get_state(node, disclosure):
    return (
        call_checked(node, "GetDecision", {"proposal": {"disclosure": disclosure}, "wait": "10s"})["decision"]["state"]
        .removeprefix("DECISION_STATE_")
        .lower()
    )


def kill_nodes(nodes):
    for node in nodes:
        node.kill_process()
