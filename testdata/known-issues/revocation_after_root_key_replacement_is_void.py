"""A revocation outlasts a `change-governors` that omits it, while a threshold of its signers remains in office.

org-0 is cut off. It accepts the replacement of org-3's root key, and then a revocation of org-4 that org-0, org-1
and org-2 have signed. The others accept a change-governors to those three. --control omits the replacement.
"""

from known_limits_helper import *

with Network(5, is_proxied=True) as network:
    change = prepare_amendment(
        network,
        (0, 1, 2),
        "change-governors",
        "--governor",
        "org-0",
        "--governor",
        "org-1",
        "--governor",
        "org-2",
        "--threshold",
        2,
    )
    network.isolate_nodes(network.organizations[0])
    if not IS_CONTROL:
        key_path, join_path = network.root / "new-root.key", network.root / "new-root.json"
        endpoints = ",".join(f"127.0.0.1:{node.mesh_port}" for node in network.organizations[3])
        require_success(run_offline(network, "key", "generate", key_path))
        require_success(
            run_offline(
                network,
                "member",
                "join-file",
                "--name",
                "org-3",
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
        require_success(
            run_client(
                network,
                0,
                "amendment",
                "submit",
                prepare_amendment(network, (0, 1, 2), "replace-root-key", "org-3", join_path),
            )
        )
    revocation = prepare_amendment(
        network,
        (0, 1, 2),
        "revoke",
        "org-4",
        "--last-good-block",
        "none",
        amendment_directory=export_amendments(network, 0),
    )
    require_success(run_client(network, 0, "amendment", "submit", revocation))
    require_success(run_client(network, 1, "amendment", "submit", change))
    time.sleep(3)
    network.isolate_nodes(network.organizations[0], False)
    time.sleep(10)
    print("second submit:", run_client(network, 0, "amendment", "submit", revocation))
    check_revocations(network, ["org-4"], settle_s=3)
