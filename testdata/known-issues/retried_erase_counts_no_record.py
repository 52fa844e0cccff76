"""`lace erase` counts a record that it has erased as `erased`, also if it had to repeat its request.

A relay closes the connection in place of the first response that follows the erasure. --control closes none.
"""

import re

from verify_helper import *

has_closed = threading.Event()
if "--control" in sys.argv:
    has_closed.set()


def copy_bytes(source, destination, carries_responses):
    try:
        while data := source.recv(1 << 16):
            if carries_responses and not has_closed.is_set() and is_erased():
                has_closed.set()
                break
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def is_erased():
    return call_checked(node, "GetContent", {"id": receipt["id"]})["state"] == "CONTENT_STATE_ERASED"


def run_relay():
    while True:
        accepted, dialed = listener.accept()[0], socket.create_connection(("127.0.0.1", node.api_port))
        start_thread(copy_bytes, accepted, dialed, False)
        start_thread(copy_bytes, dialed, accepted, True)


with Network(1) as network:
    node, listener = network.find_leader(0), socket.create_server(("127.0.0.1", 0))
    receipt = call_checked(node, "Append", {"payload": "AAAA"})
    start_thread(run_relay)
    profile_path = network.directory / "org-0" / "profile.toml"
    endpoints = f"endpoints = ['https://127.0.0.1:{listener.getsockname()[1]}']"
    profile_path.write_text(re.sub(r"endpoints = \[[^]]*]", endpoints, profile_path.read_text()))
    exit_code, output = network.run_command(0, "--json", "erase", receipt["id"])
    require(
        exit_code == 0 and has_closed.is_set() and is_erased(), f"the erasure fails or bypasses the relay: {output}"
    )
    finish_check(["the record is not counted"] * (json.loads(output)["erased"] != 1), output)
