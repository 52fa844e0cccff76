"""Two mock members, which replace the organizations with the lowest IDs.

Their links decode messages with read_id, read_range, read_prefixed and read_rest, which Decoder finds by name.
"""

import types

from membership_helper import *


def replace_two_members(network):
    """Returns both mocks and the honest organizations."""
    first = FaultyMember(network)
    second = FaultyMember(types.SimpleNamespace(organizations=first.honest_organizations, genesis=network.genesis))
    for node in first.nodes + second.nodes:
        node.kill_process()
    return first, second, second.honest_organizations
