"""Three revocations, each signed by at least three of five governors and accepted by `lace amendment submit`, all stay
in effect.

org-0 accepts those of org-2 and org-3. org-1, which is cut off, accepts that of org-4, which org-2 and org-3 have
signed. --control has it signed by org-0, org-1 and org-2. All three stay if the third wins the vote, so three of the
five members first vote for the revocation of org-2.
"""

import re

from known_limits_helper import *


def holds_votes(node, voters):
    """A vote's credential starts with its member's ID, which follows the hash that it names and its serial."""
    documents = (node.data_directory / "membership" / "documents").read_bytes()
    network_id = re.escape(bytes.fromhex(node.network.genesis["network_id"]))
    patterns = [b"\x09" + 2 * network_id + b".{33,80}" + re.escape(bytes.fromhex(voter.member)) for voter in voters]
    return all(re.search(pattern, documents, re.DOTALL) for pattern in patterns)


def wait_for_votes(nodes):
    has_spread = wait_until(lambda: all(holds_votes(node, nodes) for node in nodes), 60) is not None
    require(has_spread, "the votes for the first revocation do not spread")


with Network(5, is_proxied=True) as network:
    signers_by_target = {2: (0, 1, 3, 4), 3: (0, 1, 2, 4), 4: (0, 1, 2) if IS_CONTROL else (1, 2, 3)}
    revocations = {
        target: prepare_amendment(network, signers, "revoke", f"org-{target}", "--last-good-block", "none")
        for target, signers in signers_by_target.items()
    }
    network.isolate_nodes(network.organizations[1])
    for target, revocation in revocations.items():
        require_success(run_client(network, int(target == 4), "amendment", "submit", revocation))
        if target == 2:
            wait_for_votes([node for index in (0, 3, 4) for node in network.organizations[index]])
    network.isolate_nodes(network.organizations[1], False)
    check_revocations(network, ["org-2", "org-3", "org-4"])
