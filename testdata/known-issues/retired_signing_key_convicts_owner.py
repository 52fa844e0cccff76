"""A signing key that leaks after its retirement cannot harm its owner.

The holder of the retired key signs a second block 1, and delivers it to one peer.
"""

from known_limits_helper import *

with Network(2) as network:
    holder = FaultyMember(network)
    index, peer = holder.nodes[0].organization_index, holder.honest_nodes[0]
    append_record(holder.nodes[0])
    key_path, credential_path = network.root / "2.key", network.root / "2.credential"
    require_success(run_offline(network, "key", "generate", key_path))
    root_key_path = network.directory / f"org-{index}" / "root.key"
    require_success(
        run_offline(
            network,
            "signing-key",
            "certify",
            key_path,
            *get_roster_flags(network),
            "--root-key",
            root_key_path,
            "-o",
            credential_path,
        )
    )
    for node in holder.nodes:
        for path in key_path, credential_path:
            shutil.copy(path, node.config.parent / "signing")
    require_success(run_client(network, index, "reload"))
    require_success(run_client(network, index, "signing-key", "activate", credential_path))
    wait_for_block([peer], append_record(holder.nodes[0]))
    holder.nodes[0].kill_process()
    holder.send_frame(peer, holder.create_range(1, holder.network_id, [holder.create_body(True)])[0])
    is_convicted = wait_until(lambda: list_offender_names(peer), 20) is not None
    finish_check(["the owner is convicted"] * is_convicted, f"offenders: {list_offender_names(peer)}")
