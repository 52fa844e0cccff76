"""A bystander's blocks reach every honest member, also after they have pointed to a block under a void root key.

org-0 has lost its signing key. In a partition it gets a new root key, and approves a proposal of org-1 under that.
The other side passes `change-governors`, which wins the vote. --control keeps the old signing key.
"""

from root_key_helper import *

with Network(5, is_proxied=True, is_started=False) as network:
    configure_amendments(network)
    network.start_nodes(network.nodes)
    minority = network.organizations[0] + network.organizations[1]
    change_path = prepare_amendment(network, 2, (2, 3, 4), "change-governors", "--threshold", 4)
    replacement_path = prepare_root_key_replacement(network, 0, (1, 2, 3))
    network.isolate_nodes(minority)
    time.sleep(4)
    run_lace(network, 0, "reload")
    run_lace(network, 1, "amendment", "submit", replacement_path)
    run_lace(network, 2, "amendment", "submit", change_path)

    key_path, credential_path = network.root / "2.key", network.root / "2.credential"
    run_lace(network, 0, "key", "generate", key_path)
    run_lace(
        network,
        0,
        "signing-key",
        "certify",
        key_path,
        *get_roster_flags(network),
        "--amendment",
        replacement_path,
        "--root-key",
        network.directory / "org-0/root.key",
        "-o",
        credential_path,
    )
    for node in network.organizations[0]:
        node.kill_process()
        if "--control" not in sys.argv:
            for path in list((node.config.parent / "signing").iterdir()):
                path.unlink()
        for path in key_path, credential_path:
            shutil.copy(path, node.config.parent / "signing")
        node.start_process()
        time.sleep(6)
    run_lace(network, 0, "signing-key", "activate", credential_path)
    terms_path, disclosure_path = network.root / "terms", network.root / "disclosure.json"
    terms_path.write_text("100 EUR")
    proposal_id = run_lace(network, 1, "propose", terms_path, "--parties", "org-0", "--disclosure", disclosure_path)[1]
    run_lace(network, 0, "approve", disclosure_path)
    run_lace(network, 1, "commit", proposal_id)
    time.sleep(2)

    network.isolate_nodes(minority, False)
    require(
        wait_until(lambda: all(node.get_status().get("void_amendments") for node in network.nodes[3:]), 60, 1)
        is not None,
        "the replacement is not void",
    )
    time.sleep(5)
    block_id, observers = append_record(network.organizations[1]), network.nodes[6:]
    delay_s = wait_until(lambda: all(has_block(node, block_id) for node in observers), 20, 1)
    finish_check(["other members lack a new block of org-1"] * (delay_s is None), f"delay in seconds: {delay_s}")
