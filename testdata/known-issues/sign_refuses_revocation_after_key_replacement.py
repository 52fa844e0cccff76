"""A revocation stays signable while a governor's root key is replaced.

org-0, org-1 and org-2 pass a quota. The revocation of org-4 is proposed, and ratifies it.
The same three then replace the root key of org-2, and the others sign the revocation with their own exports.
--control lets org-3 sign the replacement, not org-2.
"""

from known_limits_helper import *

with Network(5) as network:
    quota = prepare_amendment(network, (0, 1, 2), "raise-quota", "--base-gib", 16, "--gb-per-day", 60)
    require_success(run_client(network, 0, "amendment", "submit", quota))
    directory = export_amendments(network, 0)
    revocation = prepare_amendment(
        network, (0,), "revoke", "org-4", "--last-good-block", "none", amendment_directory=directory
    )
    key_path, join_path = network.root / "new-root.key", network.root / "new-root.json"
    endpoints = ",".join(f"127.0.0.1:{node.mesh_port}" for node in network.organizations[2])
    require_success(run_offline(network, "key", "generate", key_path))
    require_success(
        run_offline(
            network,
            "member",
            "join-file",
            "--name",
            "org-2",
            "--role",
            "bank",
            "--root-key",
            key_path,
            "--endpoint",
            endpoints,
            "-o",
            join_path,
        )
    )
    replacement = prepare_amendment(
        network, (0, 1, 3 if IS_CONTROL else 2), "replace-root-key", "org-2", join_path, amendment_directory=directory
    )
    require_success(run_client(network, 0, "amendment", "submit", replacement))
    time.sleep(3)
    for index in 1, 3:
        flags = get_roster_flags(network, export_amendments(network, index))
        status, output = run_offline(
            network, "amendment", "sign", revocation, *flags, "--key", network.directory / f"org-{index}" / "root.key"
        )
        if status != 0:
            finish_check(
                [f"org-{index} cannot sign with its own export: {output}"], "the revocation must be proposed again"
            )
    require_success(run_client(network, 0, "amendment", "submit", revocation))
    finish_check([], "the revocation is in effect")
