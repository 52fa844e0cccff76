"""Helpers that replace an organization's signing key. They extend known_limits_helper."""

from known_limits_helper import *


def add_signing_key(network, nodes):
    """Certifies a new key, and copies it to nodes. Returns the path of its credential."""
    key_path, credential_path = network.root / "next.key", network.root / "next.credential"
    root_key_path = network.directory / f"org-{nodes[0].organization_index}" / "root.key"
    require_success(run_offline(network, "key", "generate", key_path))
    flags = [*get_roster_flags(network), "--root-key", root_key_path, "-o", credential_path]
    require_success(run_offline(network, "signing-key", "certify", key_path, *flags))
    for node in nodes:
        for path in key_path, credential_path:
            shutil.copy(path, node.config.parent / "signing")
    return credential_path


def destroy_earlier_keys(nodes):
    for node in nodes:
        for path in (node.config.parent / "signing").iterdir():
            if path.stem != "next":
                path.unlink()
