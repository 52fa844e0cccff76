"""Governors that a change has retired cannot pass an amendment, also for an offline host that has only the genesis."""

from known_limits_helper import *

with Network(3) as network:
    change = prepare_amendment(network, (0, 1), "change-governors", "--governor", "org-2", "--threshold", 1)
    require_success(run_client(network, 0, "amendment", "submit", change))
    invented = prepare_amendment(network, (0, 1), "revoke", "org-2", "--last-good-block", "none")
    require(run_client(network, 0, "amendment", "submit", invented)[0] == 1, "a node accepts the invented revocation")
    code, output = run_offline(network, "--json", "amendment", "show", invented, *get_roster_flags(network))
    is_accepted = code == 0 and json.loads(output)["complete"]
    finish_check(["the offline host accepts the revocation"] * is_accepted, f"accepted offline: {is_accepted}")
