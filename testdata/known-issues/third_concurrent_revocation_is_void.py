"""Three revocations, each signed by at least three of five governors and accepted by `lace amendment submit`, all stay
in effect.

org-0 accepts those of org-2 and org-3. org-1, which is cut off, accepts that of org-4, which org-2 and org-3 have
signed. --control has it signed by org-0, org-1 and org-2.
"""

from known_limits_helper import *

with Network(5, is_proxied=True) as network:
    signers_by_target = {2: (0, 1, 3, 4), 3: (0, 1, 2, 4), 4: (0, 1, 2) if IS_CONTROL else (1, 2, 3)}
    revocations = {
        target: prepare_amendment(network, signers, "revoke", f"org-{target}", "--last-good-block", "none")
        for target, signers in signers_by_target.items()
    }
    network.isolate_nodes(network.organizations[1])
    for target, revocation in revocations.items():
        require_success(run_client(network, int(target == 4), "amendment", "submit", revocation))
    network.isolate_nodes(network.organizations[1], False)
    check_revocations(network, ["org-2", "org-3", "org-4"])
