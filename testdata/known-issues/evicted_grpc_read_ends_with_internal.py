"""A valid gRPC read succeeds or ends with UNAVAILABLE.

A client asks for 40 records of 1 MB, which exceed the node's memory for responses, and a relay delivers nothing to it for 8 s.
"""

from collections import Counter

from lacetest import *

try:
    import grpc
except ImportError:  # Debian's python3-grpcio serves only Debian's interpreter.
    require(sys.executable != "/usr/bin/python3", "python3-grpcio is not installed")
    os.execv("/usr/bin/python3", ["/usr/bin/python3", *sys.argv])

is_delivering = threading.Event()


def copy_bytes(source, destination, can_stall):
    while data := source.recv(1 << 16):
        if can_stall:
            is_delivering.wait()
        destination.sendall(data)


def run_relay(listener, port):
    accepted, dialed = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
    start_thread(copy_bytes, accepted, dialed, False)
    copy_bytes(dialed, accepted, True)


with Network(1) as network:
    node, listener = network.find_leader(0), socket.create_server(("127.0.0.1", 0))
    code, receipt = node.call_api("Append", {"payload": encode_base64(os.urandom(1_000_000))})
    require(code == "ok", f"the append fails: {receipt}")
    is_delivering.set()
    start_thread(run_relay, listener, node.api_port)
    credentials = grpc.ssl_channel_credentials((network.directory / "org-0" / "api-ca.crt").read_bytes())
    channel = grpc.secure_channel(f"127.0.0.1:{listener.getsockname()[1]}", credentials)
    get_content, metadata = (
        channel.unary_unary(SERVICE_PATH + "GetContent"),
        [("authorization", "Bearer " + node.token)],
    )
    request = b"\x0a" + encode_varint(len(receipt["id"])) + receipt["id"].encode()
    get_content(request, metadata=metadata)
    is_delivering.clear()
    calls = [get_content.future(request, metadata=metadata, timeout=60) for _ in range(40)]
    time.sleep(8)
    is_delivering.set()
    counts = Counter(call.code().name for call in calls)
    finish_check(["reads end with INTERNAL"] * (counts["INTERNAL"] > 0), f"codes: {dict(counts)}")
