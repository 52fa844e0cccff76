"""Black-box helper for the checks in this directory: real `lace node` processes, the JSON API and a TCP proxy.

LACE_BINARY skips the build. TMPDIR selects the parent of the temporary directory.
"""

import base64
import contextlib
import ctypes
import hashlib
import http.client
import json
import multiprocessing
import os
import selectors
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

SERVICE_PATH = "/lace.v1.LaceService/"
get_time = time.monotonic


def exit_with_setup_error(*exception):
    """Keeps an uncaught exception from passing for the expected failure, whose status is 1."""
    sys.__excepthook__(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_with_setup_error


def require(condition, message):
    """Exits with status 2 if a set-up step has failed."""
    if not condition:
        print(message, flush=True)
        sys.exit(2)


def finish_check(failures, figure):
    for failure in failures:
        print("FAIL:", failure)
    print(figure, flush=True)
    sys.exit(1 if failures else 0)


def wait_until(condition, timeout_s, interval_s=0.05):
    """Returns the seconds until condition() is true, or None after timeout_s."""
    start = get_time()
    while not condition():
        if get_time() - start > timeout_s:
            return None
        time.sleep(interval_s)
    return get_time() - start


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def encode_base64(data):
    return base64.b64encode(data).decode()


def encode_varint(value):
    output = b""
    while value > 127:
        output, value = output + bytes([value & 127 | 128]), value >> 7
    return output + bytes([value])


def get_sequence(block_id):
    return int(block_id.split(":")[1])


class Node:
    def __init__(self, network, organization_index, node_index, organization, description):
        self.network, self.organization_index, self.node_index = network, organization_index, node_index
        self.name, self.member = f"{organization_index}/{node_index}", organization["id"]
        self.global_index = 3 * organization_index + node_index
        self.config, self.log = Path(description["config"]), Path(description["log"])
        self.data_directory = Path(description["data_directory"])
        self.api_port = int(description["api_url"].rsplit(":", 1)[1])
        self.monitoring_port = int(description["monitoring_url"].rsplit(":", 1)[1])
        self.token = Path(organization["token_file"]).read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=organization["ca_file"])
        self.process, self.environment, self.local = None, {}, threading.local()

    def start_process(self):
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(
                [self.network.binary, "node", "--config", str(self.config)],
                stdout=log,
                stderr=log,
                env={**os.environ, **self.environment},
            )

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self):
        self.process.send_signal(signal.SIGCONT)

    def wipe_data(self, subdirectory=""):
        for entry in (self.data_directory / subdirectory).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def open_connection(self, timeout_s):
        return http.client.HTTPSConnection("127.0.0.1", self.api_port, context=self.tls_context, timeout=timeout_s)

    def call_api(self, method, request=None, timeout_s=10):
        """Returns (code, body). code is "ok", an API error code, or "transport"."""
        body = request if isinstance(request, bytes) else json.dumps(request or {}).encode()
        connection = getattr(self.local, "connection", None)
        if connection is None or self.local.owner != (os.getpid(), self.process) or get_time() - self.local.used_at > 3:
            connection = self.local.connection = self.open_connection(timeout_s)
            self.local.owner = os.getpid(), self.process
        try:
            connection.timeout = timeout_s
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(
                "POST",
                SERVICE_PATH + method,
                body,
                {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"},
            )
            response = connection.getresponse()
            result = json.loads(response.read())
            self.local.used_at = get_time()
            return ("ok" if response.status == 200 else result["code"]), result
        except (OSError, http.client.HTTPException, ValueError) as error:
            connection.close()
            self.local.connection = None
            return "transport", {"message": repr(error)}

    def get_monitoring(self, path, timeout_s=2):
        connection = http.client.HTTPConnection("127.0.0.1", self.monitoring_port, timeout=timeout_s)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def is_ready(self):
        return self.get_monitoring("/readyz")[0] == 200

    def get_status(self):
        code, body = self.call_api("GetStatus", timeout_s=2)
        return body if code == "ok" else {}

    def get_heads(self, timeout_s=2):
        """Returns {creator: head ID}, or None if the node does not answer."""
        code, body = self.call_api("GetFrontier", timeout_s=timeout_s)
        return {head.split(":")[0]: head for head in body.get("heads") or []} if code == "ok" else None

    def find_files_containing(self, marker):
        return subprocess.run(
            ["grep", "-rlaF", marker, str(self.data_directory)], capture_output=True, text=True
        ).stdout.split()


def set_parent_death_signal():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


def start_worker(function, *arguments):
    def run_worker():
        set_parent_death_signal()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        function(*arguments)

    worker = multiprocessing.get_context("fork").Process(target=run_worker, daemon=True)
    worker.start()
    return worker


def run_proxy(listeners, cut_flags, byte_counts, rate_limit):
    def copy_bytes(source, destination, link_index):
        try:
            while not cut_flags[link_index]:
                data = source.recv(1 << 16)
                if not data or cut_flags[link_index]:
                    break
                byte_counts[link_index] += len(data)
                destination.sendall(data)
                if rate_limit[link_index]:
                    time.sleep(len(data) / rate_limit[link_index])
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
                if cut_flags[link_index]:
                    raise OSError
                dialed = socket.create_connection(("127.0.0.1", port), 0.2)
            except OSError:
                accepted.close()
                continue
            dialed.settimeout(None)
            for end in accepted, dialed:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(copy_bytes, accepted, dialed, link_index)
            start_thread(copy_bytes, dialed, accepted, link_index)


class Network:
    """A devnet directory whose nodes this object starts. With is_proxied, every mesh link passes through a proxy."""

    def __init__(
        self, organization_count, is_proxied=False, is_started=True, build_function=None, setup_environment=None
    ):
        self.organization_count, self.is_proxied, self.is_started = organization_count, is_proxied, is_started
        self.build_function, self.setup_environment = build_function, setup_environment or {}
        self.nodes, self.organizations, self.mount_points, self.workers, self.cleanups = [], [], [], [], []

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.root = Path(tempfile.mkdtemp())
        try:
            self.create_directory()
            if self.is_started:
                self.start_nodes(self.nodes)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for cleanup in self.cleanups:
            cleanup()
        for worker in self.workers:
            worker.kill()
        for node in self.nodes:
            node.kill_process()
        if os.environ.get("LACE_LOG_DIRECTORY"):
            os.makedirs(os.environ["LACE_LOG_DIRECTORY"], exist_ok=True)
            for node in self.nodes:
                shutil.copy(
                    node.log,
                    Path(os.environ["LACE_LOG_DIRECTORY"]) / f"{node.organization_index}-{node.node_index}.log",
                )
        for mount_point in self.mount_points:
            subprocess.run(["umount", "-l", str(mount_point)])
        shutil.rmtree(self.root, ignore_errors=True)

    def create_directory(self):
        self.binary, self.directory = str(self.root / "lace"), self.root / "devnet"
        if self.build_function:
            self.build_function(self)
        elif os.environ.get("LACE_BINARY"):
            self.binary = os.environ["LACE_BINARY"]
        else:
            require(
                subprocess.run(["go", "build", "-o", self.binary, "./cmd/lace"]).returncode == 0,
                "go build ./cmd/lace failed",
            )
        devnet = subprocess.Popen(
            [
                self.binary,
                "devnet",
                "--organizations",
                str(self.organization_count),
                "--directory",
                str(self.directory),
            ],
            stdout=subprocess.DEVNULL,
            env={**os.environ, **self.setup_environment},
        )
        manifest = self.directory / "devnet.json"
        try:
            require(wait_until(manifest.exists, 60) is not None, "lace devnet is not ready after 60 s")
            time.sleep(0.2)
            descriptions = json.loads(manifest.read_text())["organizations"]
        finally:
            devnet.send_signal(signal.SIGINT)
            devnet.wait()
        self.genesis = json.loads((self.directory / "genesis.json").read_text())
        for index, organization in enumerate(descriptions):
            # A call about one node, such as a reload, fails after this timeout. A busy machine exceeds the default.
            with open(organization["profile"], "a") as profile:
                profile.write('failover_timeout = "5s"\n')
            self.organizations.append(
                [Node(self, index, position, organization, node) for position, node in enumerate(organization["nodes"])]
            )
            endpoints = next(
                member["endpoints"] for member in self.genesis["members"] if member["name"] == organization["name"]
            )
            for node in self.organizations[-1]:
                node.mesh_port, node.member_name = (
                    int(endpoints[node.node_index].rsplit(":", 1)[1]),
                    organization["name"],
                )
        self.nodes = [node for organization in self.organizations for node in organization]
        if self.is_proxied:
            self.start_proxy()

    def get_link_index(self, first, second):
        return min(first.global_index, second.global_index) * len(self.nodes) + max(
            first.global_index, second.global_index
        )

    def start_proxy(self):
        listeners, link_count = [], len(self.nodes) ** 2

        def create_address(source, target):
            if source is target:
                return f"127.0.0.1:{source.mesh_port}"
            listener = socket.create_server(("127.0.0.1", 0))
            listeners.append((listener, self.get_link_index(source, target), target.mesh_port))
            return f"127.0.0.1:{listener.getsockname()[1]}"

        for node in self.nodes:
            siblings = [create_address(node, sibling) for sibling in self.organizations[node.organization_index]]
            text = node.config.read_text().replace("[mesh]\n", f"[mesh]\nsiblings = {json.dumps(siblings)}\n")
            for index, organization in enumerate(self.organizations):
                if index != node.organization_index:
                    peer = organization[node.node_index]
                    text += (
                        f'\n[[mesh.peers]]\nmember = "{peer.member}"\nprimary_node_index = {(index + node.organization_index) % 3}\n'
                        f'address = "{create_address(node, peer)}"\n'
                    )
            node.config.write_text(text)
        self.cut_flags, self.byte_counts, self.rate_limit = (
            multiprocessing.RawArray("q", link_count) for _ in range(3)
        )
        self.workers.append(start_worker(run_proxy, listeners, self.cut_flags, self.byte_counts, self.rate_limit))
        for listener, _, _ in listeners:
            listener.close()

    def set_cut(self, first_nodes, second_nodes, is_cut):
        for first in first_nodes:
            for second in second_nodes:
                self.cut_flags[self.get_link_index(first, second)] = is_cut

    def isolate_nodes(self, nodes, is_cut=True):
        self.set_cut(nodes, [node for node in self.nodes if node not in nodes], is_cut)

    def mount_data(self, node, *mount_arguments, subdirectory=""):
        """Moves the data directory of a stopped node, or its subdirectory, onto a new mount."""
        mount_point = node.data_directory / subdirectory
        saved = mount_point.rename(node.data_directory.with_name("saved"))
        mount_point.mkdir()
        require(
            subprocess.run(["mount", *mount_arguments, str(mount_point)]).returncode == 0,
            "mount failed; this check needs root",
        )
        self.mount_points.append(mount_point)
        shutil.rmtree(mount_point / "lost+found", ignore_errors=True)
        subprocess.run(["cp", "-a", f"{saved}/.", str(mount_point)], check=True)
        shutil.rmtree(saved)

    def run_command(self, organization_index, *arguments, timeout_s=40, data=b""):
        """Runs a client command with the organization's profile, which lists all three nodes. Returns (exit code or
        None, output).
        """
        command = [
            self.binary,
            "--profile",
            str(self.directory / f"org-{organization_index}" / "profile.toml"),
            *arguments,
        ]
        try:
            result = subprocess.run(
                command, input=data, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout_s
            )
            return result.returncode, result.stdout.decode(errors="replace").strip()
        except subprocess.TimeoutExpired as error:
            return None, (error.output or b"").decode(errors="replace").strip()

    def start_nodes(self, nodes, timeout_s=60):
        for node in nodes:
            node.start_process()
        require(
            wait_until(lambda: all(node.is_ready() for node in nodes), timeout_s) is not None,
            f"nodes are not ready after {timeout_s} s: {[(node.name, node.get_monitoring('/readyz')) for node in nodes if not node.is_ready()]}",
        )

    def find_leader(self, organization_index):
        for _ in range(200):
            for node in self.organizations[organization_index]:
                if node.process and node.get_status().get("cluster", {}).get("role") == "leader":
                    return node
            time.sleep(0.05)
        return None


class Appender:
    """Appends batches in a thread, and retries each with the same idempotency keys on the next node."""

    def __init__(self, nodes, batch_size=1, interval_s=0.01, payload_bytes=100, timeout_s=1.0):
        self.nodes, self.ids, self.acknowledged_times, self.errors, self.is_stopped = nodes, [], [], {}, False
        self.thread = start_thread(self.run_appends, batch_size, interval_s, payload_bytes, timeout_s)

    def run_appends(self, batch_size, interval_s, payload_bytes, timeout_s):
        position, payload = 0, encode_base64(os.urandom(payload_bytes))
        while not self.is_stopped:
            prefix = os.urandom(8).hex()
            request = {
                "records": [{"payload": payload, "idempotency_key": f"{prefix}-{index}"} for index in range(batch_size)]
            }
            while not self.is_stopped:
                code, body = self.nodes[position % len(self.nodes)].call_api("BatchAppend", request, timeout_s)
                if code == "ok":
                    code = next((result["error"]["code"] for result in body["results"] if result.get("error")), "ok")
                if code == "ok":
                    self.ids += [result["receipt"]["id"] for result in body["results"]]
                    self.acknowledged_times.append(get_time())
                    break
                self.errors[code], position = self.errors.get(code, 0) + 1, position + 1
                time.sleep(0.02)
            time.sleep(interval_s)
