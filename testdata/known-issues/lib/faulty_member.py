"""A test double for one devnet member. It speaks docs/transport.md and docs/protocol.md with that member's own keys."""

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


def get_hash(block_id):
    return bytes.fromhex(block_id.split(":")[2])
