"""A test double for one devnet member. It speaks docs/development/protocol.md with that member's own keys."""

from ed25519_reference import sign_message
from lacetest import *


class FaultyMember:
    """Replaces the member with the lowest ID, because that member dials all its links."""

    def __init__(self, network):
        self.network, self.nodes = network, min(network.organizations, key=lambda nodes: nodes[0].member)
        self.honest_organizations = [nodes for nodes in network.organizations if nodes is not self.nodes]
        self.honest_nodes = [node for nodes in self.honest_organizations for node in nodes]
        self.member, self.network_id = bytes.fromhex(self.nodes[0].member), bytes.fromhex(network.genesis["network_id"])
        path = next(self.nodes[0].config.parent.glob("signing/*.credential"))
        fields = json.loads(path.read_text())
        self.credential = (
            self.member
            + bytes.fromhex(fields["key"])
            + struct.pack(">Q", fields["first_sequence"])
            + bytes.fromhex(fields["root_key"] + fields["signature"])
        )
        self.seed = base64.b64decode(path.with_suffix(".key").read_text().splitlines()[1])[-32:]

    def create_body(self, has_credential=False, pointers=(), flags=0x20):
        """pointers holds (creator bytes, sequence, hash bytes)."""
        body = bytes([flags | has_credential << 3 | bool(pointers) << 1]) + os.urandom(32)
        if pointers:
            body += bytes([len(pointers)]) + b"".join(
                creator + encode_varint(2 * sequence) + digest for creator, sequence, digest in pointers
            )
        return body + (self.credential if has_credential else b"")

    def create_range(self, first, previous_hash, bodies, count=None):
        """Returns the Range message and the ID of its last block."""
        digest = previous_hash
        for offset, body in enumerate(bodies):
            sequence = struct.pack(">Q", (first + offset) % 2**64)
            digest = hashlib.sha256(b"lace/1/header\0" + self.member + sequence + digest + body).digest()
        signature, data = (
            sign_message(self.seed, b"lace/1/signature\0" + self.network_id + self.member + sequence + digest),
            b"".join(bodies),
        )
        encoding = (
            self.member
            + encode_varint(first)
            + encode_varint(len(bodies) if count is None else count)
            + previous_hash
            + encode_varint(len(data))
            + data
            + signature
        )
        return b"\x08" + encoding, f"{self.member.hex()}:{first + len(bodies) - 1}:{digest.hex()}"

    def send_frame(self, node, frame, hold_s=0.3, received=None):
        """Opens a link to node, sends one live frame, and reports whether the node closed the link within hold_s.

        The list received, if given, collects the decrypted bytes from node.
        """
        context, directory = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), self.nodes[node.node_index].config.parent
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # Mesh certificates have no host names.
        context.load_cert_chain(directory / "mesh.crt", directory / "mesh.key")
        context.set_alpn_protocols([f"lace-mesh/{version}" for version in range(1, 5)])
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", node.mesh_port), 2)) as link:
                link.sendall(self.network_id + b"\0")
                if not link.recv(33):
                    return True
                link.sendall(self.network_id + b"\0" + struct.pack(">BH", 1, len(frame)) + frame)
                deadline, keepalive_at = get_time() + hold_s, get_time() + 0.5
                link.settimeout(0.1)
                while get_time() < deadline:
                    try:
                        data = link.recv(65536)
                        if not data:
                            return True
                        if received is not None:
                            received.append(data)
                    except TimeoutError:
                        pass
                    if get_time() > keepalive_at:
                        keepalive_at = get_time() + 0.5
                        link.sendall(struct.pack(">BHQQ", 0, 16, 1, 0))
                return False
        except OSError:
            return True


def get_hash(block_id):
    return bytes.fromhex(block_id.split(":")[2])
