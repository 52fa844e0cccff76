"""Governance commands on a lacetest Network, and a protocol link for a mock member of that network."""

import queue
import select

from faulty_member import *

MAX_CHUNK_BYTES = 65536 - 3
(
    MEMBERS,
    PROGRESS,
    ROUTES,
    HEADS,
    STATE,
    SUBSCRIBE,
    UNSUBSCRIBE,
    RANGE,
    CONFLICT,
    DOCUMENT_OFFER,
    DOCUMENT_REQUEST,
    DOCUMENT,
    FETCH_REQUEST,
    FETCH_CREDIT,
    FETCH_CANCEL,
    PACK,
    FETCH_END,
    RESTORE_REQUEST,
    RESTORE_REPLY,
    PROBE,
    REPORT,
    TICK,
    ANCESTOR_REQUEST,
    ANCESTOR_REPLY,
    CLOCK,
    HOLDER_QUERY,
    HOLDER_ANSWER,
) = range(1, 28)


def exit_after_harness_error(*exception):
    """Keeps exit code 1 for the bug under test."""
    sys.stdout.flush()
    sys.__excepthook__(*exception)
    os._exit(2)


sys.excepthook = exit_after_harness_error


def run_lace(network, organization_index, *arguments, is_checked=True):
    code, output = network.run_command(organization_index, *map(str, arguments))
    if is_checked and code != 0:
        raise RuntimeError(f"lace {' '.join(map(str, arguments))} exits with {code}: {output}")
    return code, output


def get_roster_flags(network):
    (network.root / "amendments").mkdir(exist_ok=True)
    return "--genesis", network.directory / "genesis.json", "--amendment", network.root / "amendments"


def prepare_amendment(network, organization_index, signers, *proposal):
    """Proposes an amendment, exports the roster, and signs. A signer is a key file, or an organization index for its
    root key.
    """
    path = network.root / f"amendment-{os.urandom(4).hex()}.json"
    run_lace(
        network,
        organization_index,
        "amendment",
        "propose",
        *proposal,
        "--genesis",
        network.directory / "genesis.json",
        "-o",
        path,
    )
    run_lace(network, organization_index, "amendment", "export", network.root / "amendments")
    for signer in signers:
        key_path = network.directory / f"org-{signer}" / "root.key" if isinstance(signer, int) else signer
        run_lace(network, organization_index, "amendment", "sign", path, *get_roster_flags(network), "--key", key_path)
    return path


def append_record(nodes, **fields):
    request = {"payload": encode_base64(b"record"), "idempotency_key": os.urandom(8).hex(), **fields}
    for attempt in range(30):
        code, body = nodes[attempt % len(nodes)].call_api("BatchAppend", {"records": [request]})
        if code == "ok" and body["results"][0].get("receipt"):
            return body["results"][0]["receipt"]["id"]
        time.sleep(0.3)
    raise RuntimeError(f"append fails: {body}")


def has_block(node, block_id):
    return node.call_api("GetBlock", {"id": block_id}, 3)[0] == "ok"


def encode_id(block_id):
    creator, sequence, digest = block_id.split(":")
    return bytes.fromhex(creator) + encode_varint(int(sequence)) + bytes.fromhex(digest)


def encode_list(items):
    return encode_varint(len(items)) + b"".join(items)


class Decoder:
    def __init__(self, data):
        self.data, self.offset = data, 0

    def read_bytes(self, count):
        self.offset += count
        return self.data[self.offset - count : self.offset]

    def read_varint(self):
        value = shift = 0
        while True:
            byte = self.read_bytes(1)[0]
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    def read_id(self):
        return f"{self.read_bytes(8).hex()}:{self.read_varint()}:{self.read_bytes(32).hex()}"

    def read_range(self):
        start = self.offset
        self.read_fields((8, "varint", "varint", 32, "prefixed", 64))
        return self.data[start : self.offset]

    def read_prefixed(self):
        return self.read_bytes(self.read_varint())

    def read_rest(self):
        return self.read_bytes(len(self.data) - self.offset)

    def read_fields(self, layout):
        """layout is a byte count, the suffix of a read method, a list of one element layout, or a tuple of layouts."""
        if isinstance(layout, int):
            return self.read_bytes(layout)
        if isinstance(layout, str):
            return getattr(self, "read_" + layout)()
        if isinstance(layout, list):
            return [self.read_fields(layout[0]) for _ in range(self.read_varint())]
        return tuple(self.read_fields(field) for field in layout)


LAYOUTS = {
    MEMBERS: ([8],),
    PROGRESS: ([("varint", "varint")],),
    ROUTES: ([("varint", "varint")],),
    HEADS: (["id"],),
    STATE: ("varint", 3, 32),
    SUBSCRIBE: ("varint", "varint"),
    UNSUBSCRIBE: ("varint",),
    RANGE: ("range",),
    CONFLICT: ("range", 144),
    DOCUMENT_OFFER: ([33],),
    DOCUMENT_REQUEST: ([33],),
    DOCUMENT: ("varint", "prefixed"),
    FETCH_REQUEST: ("varint", "varint", ["id"], [8], 1, [(8, "varint")]),
    FETCH_CREDIT: ("varint", "varint", "varint", 1),
    FETCH_CANCEL: ("varint",),
    PACK: ("varint", "rest"),
    FETCH_END: ("varint",),
    RESTORE_REQUEST: ("varint", "id"),
    RESTORE_REPLY: ("varint", "id", ["range"]),
    PROBE: (),
    REPORT: (1, "varint"),
    TICK: ("varint", "varint"),
    ANCESTOR_REQUEST: ("varint", ["id"], "varint"),
    ANCESTOR_REPLY: ("varint", ["range"]),
    CLOCK: ("varint", 2),
    HOLDER_QUERY: ("varint", ["id"]),
    HOLDER_ANSWER: ("varint", [1]),
}


def encode_chunks(frame, lane=1):
    parts = [frame[offset : offset + MAX_CHUNK_BYTES] for offset in range(0, len(frame), MAX_CHUNK_BYTES)]
    return b"".join(
        struct.pack(">BH", lane | 0x80 * (index < len(parts) - 1), len(part)) + part for index, part in enumerate(parts)
    )


def dial_node(faulty, node, protocol="lace-mesh", certificate_index=None):
    """Returns a TLS socket to node of the test network, after the hellos, with a mesh certificate of the faulty
    member.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    directory = faulty.nodes[node.node_index if certificate_index is None else certificate_index].config.parent
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # Mesh certificates have no host names.
    context.load_cert_chain(directory / "mesh.crt", directory / "mesh.key")
    context.set_alpn_protocols([f"{protocol}/{version}" for version in range(1, 5)])
    connection = context.wrap_socket(socket.create_connection(("127.0.0.1", node.mesh_port), 4))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(faulty.network_id + b"\0")
    if not connection.recv(33):
        raise OSError(f"node {node.name} refuses the link")
    connection.sendall(faulty.network_id + b"\0")
    return connection


class MeshLink:
    """A mesh link of the faulty member. One thread sends keepalives and frames, and decodes messages into a queue."""

    def __init__(self, faulty, node):
        self.node, self.connection, self.is_closed = node, dial_node(faulty, node), False
        self.outgoing, self.messages, self.members = queue.SimpleQueue(), queue.SimpleQueue(), []
        start_thread(self.run_link)

    def send_frame(self, frame, lane=1):
        self.outgoing.put(encode_chunks(frame, lane))

    def close_link(self):
        self.is_closed = True

    def wait_for_message(self, message_types, timeout_s):
        """Returns (type, fields) of the next message of message_types, or (None, None) after timeout_s or the end of
        the link.
        """
        deadline = get_time() + timeout_s
        while get_time() < deadline and not (self.is_closed and self.messages.empty()):
            try:
                message = self.messages.get(timeout=0.02)
                if message[0] in message_types:
                    return message
            except queue.Empty:
                pass
        return None, None

    def run_link(self):
        received, partial, keepalive_at = b"", {}, get_time() + 0.5
        try:
            while not self.is_closed:
                self.connection.settimeout(10)
                while not self.outgoing.empty():
                    self.connection.sendall(self.outgoing.get())
                if get_time() > keepalive_at:
                    keepalive_at = get_time() + 0.5
                    self.connection.sendall(struct.pack(">BHQQ", 0, 16, 1, 0))
                if not self.connection.pending() and not select.select([self.connection], [], [], 0.002)[0]:
                    continue
                self.connection.settimeout(0.002)
                try:
                    data = self.connection.recv(1 << 16)
                except TimeoutError:
                    continue
                if not data:
                    break
                received += data
                while len(received) >= 3 and len(received) >= 3 + int.from_bytes(received[1:3], "big"):
                    flags, end = received[0], 3 + int.from_bytes(received[1:3], "big")
                    partial[flags & 3], received = partial.get(flags & 3, b"") + received[3:end], received[end:]
                    if flags < 0x80:
                        self.decode_frame(flags, partial.pop(flags))
        except OSError:
            pass
        self.is_closed = True
        self.connection.close()

    def decode_frame(self, lane, frame):
        decoder = Decoder(frame)
        while lane and decoder.offset < len(frame):
            message_type = decoder.read_bytes(1)[0]
            if message_type not in LAYOUTS:
                return
            fields = decoder.read_fields(LAYOUTS[message_type])
            if message_type == MEMBERS:
                self.members += fields[0]
            self.messages.put((message_type, fields))


def open_fetch(faulty, node, timeout_s=15):
    """Links to node and advertises own blocks until it sends a FetchRequest. Returns the link and the fields of that
    request.
    """
    link = MeshLink(faulty, node)
    link.wait_for_message([MEMBERS], 5)
    progress = encode_varint(link.members.index(faulty.member)) + encode_varint(20000)
    link.send_frame(bytes([MEMBERS]) + encode_list(link.members) + bytes([PROGRESS]) + encode_list([progress]))
    _, request = link.wait_for_message([FETCH_REQUEST], timeout_s)
    if request is None:
        raise RuntimeError(f"node {node.name} sends no FetchRequest")
    return link, request


def sign_range(faulty, parent_id, bodies):
    """Returns the encoding of a range after parent_id, and the ID of its last block."""
    message, last_id = faulty.create_range(get_sequence(parent_id) + 1, get_hash(parent_id), bodies)
    return message[1:], last_id
