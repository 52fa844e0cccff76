"""Sets up members behind NAT with the commands of the manual, and checks P3 under load through restarts and new peers.

Usage, as root: unshare --net python3 join_under_load.py BINARY_DIRECTORY WORK_DIRECTORY
Each node has a network namespace of its own, and this process is the router. See journal/outbound-only-members.md.
"""

import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

BINARY_DIRECTORY, WORK_DIRECTORY = Path(sys.argv[1]), Path(sys.argv[2])
DEGREE, APPEND_RATE, LIMIT_SECONDS = 2, 150, 10
ROSTER_FLAGS = "--genesis genesis.json --amendment amendments"
NAT_RULES = """table ip nat {
  chain forward { type filter hook forward priority 0; ip daddr 10.1.0.0/16 ct state != established drop; }
  chain postrouting { type nat hook postrouting priority 100;
    ip saddr 10.1.0.0/16 ip daddr 10.0.0.0/16 masquerade random; }
}"""
ENVIRONMENT = {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}", "LACE_PROFILE": "profile.toml"}
processes: list[subprocess.Popen[bytes]] = []
failures: list[str] = []


def run_script(script: str, directory: Path = WORK_DIRECTORY) -> str:
    result = subprocess.run(
        ["bash", "-ec", script], cwd=directory, env=ENVIRONMENT, capture_output=True, text=True, check=False
    )
    if result.returncode != 0:
        raise RuntimeError(f"{script}\n{result.stdout}{result.stderr}")
    return result.stdout


def start_process(command: str, directory: Path, log_name: str) -> subprocess.Popen[bytes]:
    with (directory / log_name).open("ab") as log:
        processes.append(subprocess.Popen(command.split(), cwd=directory, env=ENVIRONMENT, stdout=log, stderr=log))
    return processes[-1]


class Member:
    def __init__(self, name: str, subnet: str) -> None:
        self.name, self.subnet, self.port = name, subnet, 7400
        self.directory = WORK_DIRECTORY / name
        self.hosts = [f"{subnet}.{10 + index}" for index in range(3)]
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.namespaces: list[int] = []
        self.load: subprocess.Popen[bytes] | None = None
        # For each node, the times and heads of its frontiers.
        self.frontiers: list[list[tuple[float, dict[str, int]]]] = [[], [], []]
        (self.directory / "amendments").mkdir(parents=True)
        run_script(
            f"ip link add name {name} type bridge; ip address add {subnet}.1/24 dev {name}; ip link set {name} up"
        )
        for index, host in enumerate(self.hosts):
            holder = start_process("unshare --net sleep 3600", self.directory, "holder.log").pid
            while os.readlink(f"/proc/{holder}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            self.namespaces.append(holder)
            run_script(f"""ip link add {name}{index} type veth peer name eth0 netns {holder}
                ip link set {name}{index} master {name} up
                nsenter -n -t {holder} sh -ec 'ip link set lo up; ip link set eth0 up
                    ip address add {host}/24 dev eth0; ip route add default via {subnet}.1'""")
        self.run(f"""lace key generate root.key
            lace member join-file --name {name} --role bank --root-key root.key \
                {self.format_endpoints()} -o ../{name}.join.json""")

    def run(self, script: str) -> str:
        return run_script(script, self.directory)

    def format_endpoints(self) -> str:
        if self.subnet.startswith("10.1."):
            return "--outbound-only"
        return "--endpoint " + ",".join(f"{host}:{self.port}" for host in self.hosts)

    def write_configuration(self, index: int) -> None:
        (self.directory / f"node{index}/node.toml").write_text(f"""genesis = "genesis.json"
amendments = ["amendments"]
data_directory = "data"
mesh = {{ listen = ":{self.port}", sibling_listen = ":7403", siblings = {[f"{host}:7403" for host in self.hosts]}, \
certificate = "mesh.crt", key = "mesh.key", degree = {DEGREE} }}
signing = {{ key_directory = "signing" }}
api = {{ listen = ":7401", certificate = "api.crt", key = "api.key", tokens = "tokens.toml" }}
""")

    def install(self) -> None:
        self.run(f"""cp ../genesis.json .; lace key generate signing/1.key
            lace signing-key certify signing/1.key {ROSTER_FLAGS} --root-key root.key -o signing/1.credential
            (umask 077; lace token create administrator --rights all --file tokens.toml > administrator.token)""")
        for index, host in enumerate(self.hosts):
            self.run(f"""lace key generate node{index}/mesh.key
                lace certificate issue node{index}/mesh.key.pub {ROSTER_FLAGS} --root-key root.key \
                    --node-index {index} -o node{index}/mesh.crt
                lace api-certificate {host} --authority api-ca --output node{index}/api
                cp -R genesis.json amendments signing tokens.toml node{index}/""")
            self.write_configuration(index)
            self.run(f"cd node{index}; lace config check --config node.toml; lace bootstrap --config node.toml")
            threading.Thread(target=self.poll_frontier, args=(index,), daemon=True).start()
        (self.directory / "profile.toml").write_text(
            f"endpoints = {[f'https://{host}:7401' for host in self.hosts]}\n"
            'ca_file = "api-ca.crt"\ntoken_file = "administrator.token"\n'
        )

    def start(self, *indexes: int) -> None:
        for index in indexes or range(3):
            command = f"nsenter -n -t {self.namespaces[index]} lace node --config node.toml"
            self.nodes[index] = start_process(command, self.directory / f"node{index}", "log")

    def stop(self, stop_signal: int, *indexes: int) -> None:
        if not indexes and self.load:
            self.load.kill()
            self.load = None
        stopped = [self.nodes.pop(index) for index in indexes or range(3)]
        for node in stopped:
            node.send_signal(stop_signal)
        for node in stopped:
            node.wait()

    def start_load(self) -> None:
        self.run("lace status --wait 30s")
        command = f"lacebench append --profile profile.toml --rate {APPEND_RATE} --poisson --duration 1h"
        self.load = start_process(command, self.directory, "load.log")

    def poll_frontier(self, index: int) -> None:
        context = ssl.create_default_context(cafile=self.directory / "api-ca.crt")
        token = (self.directory / "administrator.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        connection = http.client.HTTPSConnection(self.hosts[index], 7401, context=context, timeout=5)
        while True:
            time.sleep(0.2)
            try:
                connection.request("POST", "/lace.v1.LaceService/GetFrontier", "{}", headers)
                heads = [head.split(":") for head in json.load(connection.getresponse())["heads"]]
            except (OSError, KeyError, ValueError, http.client.HTTPException):
                connection.close()
                continue
            for creator, sequence, block_hash in heads:
                if hashes.setdefault((creator, sequence), block_hash) != block_hash:
                    failures.append(f"two hashes at {creator}:{sequence}")
            self.frontiers[index].append((time.monotonic(), {creator: int(sequence) for creator, sequence, _ in heads}))


hashes: dict[tuple[str, str], str] = {}
members: list[Member] = []
revoked_ids: set[str] = set()
# The pairs of names that `lace amendment show` has announced.
expected_links: set[frozenset[str]] = set()


def measure_delay(start: float, end: float) -> float:
    """Returns the longest time until every node exposed what some node exposed between start and end."""
    nodes = [list(frontiers) for member in members for frontiers in member.frontiers]
    delay = 0.0
    for seen_at, heads in (frontier for node in nodes for frontier in node if start <= frontier[0] <= end):
        required = [(creator, sequence) for creator, sequence in heads.items() if creator not in revoked_ids]
        for node in nodes:
            covering = (at for at, held in node if at >= seen_at and all(held.get(c, 0) >= s for c, s in required))
            delay = max(delay, next(covering, float("inf")) - seen_at)
    return delay


def read_status(member: Member) -> list[dict[str, Any]]:
    return [node["status"] for node in json.loads(member.run("lace --json status"))["nodes"]]


def list_peers(member: Member) -> list[Member]:
    return [other for other in members if other != member and {member.name, other.name} in expected_links]


@contextlib.contextmanager
def check_phase(name: str, starts_after: bool = False) -> Iterator[None]:
    """Checks P3 from the start of the block, or with starts_after from its end, and then the links of every node."""
    start = time.monotonic()
    yield
    start, end = time.monotonic() if starts_after else start, time.monotonic() + 3
    time.sleep(4)
    while (delay := measure_delay(start, end)) == float("inf") and time.monotonic() < end + 2 * LIMIT_SECONDS:
        time.sleep(1)
    print(f"{name}: {delay:.2f} s", flush=True)
    if delay > LIMIT_SECONDS:
        failures.append(name)
    for member in members:
        if member.load and member.load.poll() is not None:
            failures.append(f"{name}: the load of {member.name} has ended")
        for status in read_status(member):
            linked = {link["member_name"] for link in status["links"]} - {member.name}
            if linked != {peer.name for peer in list_peers(member)}:
                failures.append(f"{name}: {member.name}/{status['node_index']} has links to {linked}")
        for frontiers in member.frontiers:
            del frontiers[:-1]


def submit_update(submitter: Member, path: str) -> None:
    shown = submitter.run(f"lace --json amendment show {path} {ROSTER_FLAGS} --degree {DEGREE}")
    links = json.loads(shown)["links"]
    expected_links.difference_update(
        frozenset((link["dialer_name"], link["acceptor_name"])) for link in links["closed"]
    )
    expected_links.update(frozenset((link["dialer_name"], link["acceptor_name"])) for link in links["opened"])
    submitter.run(f"lace amendment submit {path}; rm {path}")


def pass_amendment(submitter: Member, proposal: str) -> None:
    submitter.run(
        f"lace amendment export amendments; lace amendment propose {proposal} --genesis genesis.json -o ../update.json"
    )
    for governor in founders:
        governor.run(f"cp {submitter.directory}/amendments/* amendments/ || true")
        with contextlib.suppress(RuntimeError):  # A revoked founder no longer governs.
            governor.run(f"lace amendment sign ../update.json {ROSTER_FLAGS} --key root.key")
    submit_update(submitter, "../update.json")


def admit(name: str, subnet: str) -> Member:
    candidate = Member(name, subnet)
    pass_amendment(members[0], f"admit ../{name}.join.json")
    members[0].run(f"lace amendment export {candidate.directory}/amendments")
    candidate.install()
    candidate.start()
    members.append(candidate)
    return candidate


def move_endpoints(member: Member) -> None:
    member.port += 100
    member.run(f"""lace amendment export amendments
        lace member update-endpoints {ROSTER_FLAGS} --root-key root.key \
            {member.format_endpoints()} -o ../update.json""")
    submit_update(member, "../update.json")
    for index in range(3):
        member.write_configuration(index)
        member.stop(signal.SIGTERM, index)
        member.start(index)
        member.run("lace status --wait 30s")


def run_phases() -> None:
    for name, subnet in (("nat-a", "10.1.0"), ("nat-b", "10.1.1")):
        with check_phase(f"{name} joins", starts_after=True):
            admit(name, subnet)
        members[-1].start_load()
    outbound = members[-2]
    with check_phase("steady load"):
        time.sleep(5)
    with check_phase("it restarts its nodes in turn"):
        for index in range(3):
            outbound.stop(signal.SIGTERM, index)
            outbound.start(index)
            outbound.run("lace status --wait 30s")
    with check_phase("all its nodes were killed for 5 s", starts_after=True):
        outbound.stop(signal.SIGKILL)
        time.sleep(5)
        outbound.start()
    outbound.start_load()
    peers = list_peers(outbound)
    with check_phase("all its peers were killed for 5 s", starts_after=True):
        for peer in peers:
            peer.stop(signal.SIGKILL)
        time.sleep(5)
        for peer in peers:
            peer.start()
    for peer in peers:
        peer.start_load()
    with check_phase("the NAT forgets its connections"):
        for member in members[:-2]:  # Removing an address removes the connections that were translated to it.
            run_script(f"ip address flush dev {member.name}; ip address add {member.subnet}.1/24 dev {member.name}")
    with check_phase("a peer moves its endpoints"):
        move_endpoints(peers[0])
    with check_phase("a peer is revoked"):
        revoked_ids.add(read_status(peers[-1])[0]["member"])
        members.remove(peers[-1])
        pass_amendment(members[0], f"revoke {peers[-1].name} --last-good-block none")
        peers[-1].stop(signal.SIGKILL)
    with check_phase("a member with endpoints joins", starts_after=True):
        admit("late", "10.0.9")
    members[-1].start_load()
    with check_phase("all its peers have moved while it was down", starts_after=True):
        outbound.stop(signal.SIGKILL)
        for peer in list_peers(outbound):
            move_endpoints(peer)
        outbound.start()


shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
WORK_DIRECTORY.mkdir()
try:
    run_script(f"ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward; nft '{NAT_RULES}'")
    run_script("echo 0 >/proc/sys/net/bridge/bridge-nf-call-iptables || true")
    founders = [Member(f"bank-{index}", f"10.0.{index}") for index in range(5)]
    members.extend(founders)
    run_script("lace genesis create --name clearing ./*.join.json -o genesis.json")
    for founder in founders:
        founder.install()
        founder.start()
    for founder in founders:
        founder.start_load()
    for founder in founders:
        links = read_status(founder)[0]["links"] + read_status(founder)[0]["down_links"]
        expected_links.update(frozenset((founder.name, link["member_name"])) for link in links)
    run_phases()
finally:
    for process in processes:
        process.kill()
print("\n".join(failures) or "passed")
sys.exit(1 if failures else 0)
