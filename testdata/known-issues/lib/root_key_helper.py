"""Replaces a member's root key."""

from membership_helper import *


def configure_amendments(network):
    """Gives each stopped node the amendments directory of docs/operations.md."""
    for node in network.nodes:
        (node.config.parent / "amendments").mkdir()
        node.config.write_text('amendments = ["amendments"]\n' + node.config.read_text())


def prepare_root_key_replacement(network, index, signers):
    """Follows "Replace the root key" of docs/operations.md until before the reload, and returns the amendment."""
    nodes, key_path, join_path = (
        network.organizations[index],
        network.root / f"new-root-{index}.key",
        network.root / f"new-root-{index}.json",
    )
    run_lace(network, index, "key", "generate", key_path)
    endpoints = ",".join(f"127.0.0.1:{node.mesh_port}" for node in nodes)
    run_lace(
        network,
        index,
        "member",
        "join-file",
        "--name",
        f"org-{index}",
        "--role",
        "bank",
        "--root-key",
        key_path,
        "--endpoint",
        endpoints,
        "-o",
        join_path,
    )
    amendment_path = prepare_amendment(network, index, signers, "replace-root-key", f"org-{index}", join_path)
    shutil.copy(amendment_path, network.root / "amendments" / "new-root.json")
    for node in nodes:
        directory = node.config.parent
        run_lace(network, index, "key", "generate", directory / "next" / "mesh.key")
        run_lace(
            network,
            index,
            "certificate",
            "issue",
            directory / "next" / "mesh.key.pub",
            *get_roster_flags(network),
            "--root-key",
            key_path,
            "--node-index",
            node.node_index,
            "-o",
            directory / "next" / "mesh.crt",
        )
        shutil.copytree(network.root / "amendments", directory / "amendments", dirs_exist_ok=True)
        for path in list((directory / "next").iterdir()):
            path.replace(directory / path.name)
        run_lace(network, index, "config", "check", "--config", node.config)
    (network.root / "amendments" / "new-root.json").unlink()
    key_path.replace(network.directory / f"org-{index}" / "root.key")
    return amendment_path
