"""A revoked member's root key is no governor's.

org-0 accepts a change of governors that seats org-3, while org-1, which is cut off, accepts the revocation of
org-3.
"""

from known_limits_helper import *


def prepare_governor_change(network, signer_indexes, governor_indexes):
    flags = [argument for index in governor_indexes for argument in ("--governor", f"org-{index}")]
    return prepare_amendment(
        network,
        signer_indexes,
        "change-governors",
        *flags,
        "--threshold",
        2,
        amendment_directory=export_amendments(network, 0),
    )


with Network(4, is_proxied=True) as network:
    require_success(
        run_client(network, 0, "amendment", "submit", prepare_governor_change(network, (0, 1, 2), (0, 1, 2)))
    )
    require(wait_until(lambda: len(list_governor_names(network, 1)) == 3, 30) is not None, "the change does not spread")
    time.sleep(3)
    revocation = prepare_amendment(
        network,
        (0, 1),
        "revoke",
        "org-3",
        "--last-good-block",
        "none",
        amendment_directory=export_amendments(network, 0),
    )
    change = prepare_governor_change(network, (0, 1), (0, 1, 3))
    network.isolate_nodes(network.organizations[1])
    require_success(run_client(network, 1, "amendment", "submit", revocation))
    require_success(run_client(network, 0, "amendment", "submit", change))
    network.isolate_nodes(network.organizations[1], False)
    require(
        wait_until(lambda: list_revoked_names(network.nodes[0]) == ["org-3"], 60) is not None,
        "the revocation does not spread",
    )
    governor_names = list_governor_names(network, 0)
    finish_check(
        ["org-3 is revoked and a governor"] * ("org-3" in governor_names), f"the governors are {governor_names}"
    )
