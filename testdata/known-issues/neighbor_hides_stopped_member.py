"""A neighbor's false route must not make a stopped member look reachable in the status. --control advertises no route."""

from second_faulty_member import *


def is_reported_unreachable(node, member):
    return any(
        entry["id"] == member.hex() and entry.get("unreachable_since") for entry in node.get_status().get("members", [])
    )


with Network(3) as network:
    liar, stopped, (honest,) = replace_two_members(network)
    require(
        wait_until(lambda: is_reported_unreachable(honest[0], stopped.member), 60) is not None,
        "the outage is never reported",
    )
    link = MeshLink(liar, honest[0])
    link.wait_for_message([MEMBERS], 10)
    routes = [encode_varint(link.members.index(stopped.member)) + encode_varint(20)] * ("--control" not in sys.argv)
    link.send_frame(bytes([MEMBERS]) + encode_list(link.members) + bytes([ROUTES]) + encode_list(routes))
    is_hidden = wait_until(lambda: not is_reported_unreachable(honest[0], stopped.member), 15) is not None
finish_check(["a stopped member looks reachable"] * is_hidden, f"the outage is hidden: {is_hidden}")
