"""A replaced node 2 that still runs with the same mesh certificate leaves its successor's peer links alone.

--control stops the old machine.
"""

import contextlib
import copy
import re
import shutil
import socket
import threading

from operator_helper import *


class MovableAddress:
    """Forwards a stopped node's mesh endpoint to its current machine, as a floating IP address does."""

    def __init__(self, node):
        self.node, self.machine_count = node, 0
        self.listener = socket.create_server(("127.0.0.1", node.mesh_port))
        self.target_port = self.assign_port(node.mesh_port)
        start_thread(self.accept_connections)

    def assign_port(self, previous_port):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        self.node.config.write_text(
            re.sub(rf"""(\nlisten = ["']127.0.0.1:){previous_port}\b""", rf"\g<1>{port}", self.node.config.read_text())
        )
        return port

    def move_to_new_machine(self):
        """Gives node new ports and an empty data directory. Returns the old machine, whose process continues."""
        node, old = self.node, copy.copy(self.node)
        self.machine_count += 1
        directory = node.config.parent.with_name(f"{node.config.parent.name}-{self.machine_count}")
        shutil.copytree(node.config.parent, directory, ignore=shutil.ignore_patterns("data", "*.log"))
        node.config, node.log, node.data_directory = directory / "node.toml", directory / "node.log", directory / "data"
        node.process, node.local = None, threading.local()
        node.data_directory.mkdir()
        node.log.touch()
        self.target_port, node.api_port, node.monitoring_port = map(
            self.assign_port, (self.target_port, node.api_port, node.monitoring_port)
        )
        profile = directory.parent / "profile.toml"
        profile.write_text(profile.read_text().replace(f":{old.api_port}", f":{node.api_port}"))
        node.network.cleanups.append(old.kill_process)
        return old

    def accept_connections(self):
        def copy_bytes(source, destination):
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    destination.sendall(data)
            for end in source, destination:
                with contextlib.suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)

        while True:
            accepted = self.listener.accept()[0]
            try:
                dialed = socket.create_connection(("127.0.0.1", self.target_port), 0.2)
            except OSError:
                accepted.close()
                continue
            dialed.settimeout(None)
            for end in accepted, dialed:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(copy_bytes, accepted, dialed)
            start_thread(copy_bytes, dialed, accepted)


with Network(2, is_started=False) as network:
    nodes, peers = sorted(network.organizations, key=lambda nodes: nodes[0].member)  # The lower ID dials.
    address = MovableAddress(nodes[2])
    network.start_nodes(network.nodes)
    nodes[2].pause_process()
    old = address.move_to_new_machine()
    network.start_nodes([nodes[2]])
    old.kill_process() if IS_CONTROL else old.resume_process()
    time.sleep(8)

    def count_opened_links():
        return peers[2].log.read_text().count("link opened")

    initial_count = count_opened_links()
    time.sleep(8)
    opened_count = count_opened_links() - initial_count
    finish_check(
        ["the peer's link is replaced again and again"] * (opened_count > 2), f"links opened in 8 s: {opened_count}"
    )
