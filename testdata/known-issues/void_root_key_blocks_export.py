"""A committed decision has an export, also if a change of governors voids the root key of an approval.

In a partition, org-0 replaces its root key, rotates its signing key, and approves a proposal of org-1.
The other side passes `change-governors`, which wins the vote. --control omits that change.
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
    if "--control" not in sys.argv:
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
        for path in key_path, credential_path:
            shutil.copy(path, node.config.parent / "signing")
    time.sleep(2)
    run_lace(network, 0, "reload")
    run_lace(network, 0, "signing-key", "activate", credential_path)
    terms_path, disclosure_path = network.root / "terms", network.root / "disclosure.json"
    terms_path.write_text("100 EUR")
    proposal_id = run_lace(network, 1, "propose", terms_path, "--parties", "org-0", "--disclosure", disclosure_path)[1]
    run_lace(network, 0, "approve", disclosure_path)
    run_lace(network, 1, "commit", proposal_id)
    time.sleep(2)
    run_lace(network, 1, "export", proposal_id, "--parts", "terms")

    network.isolate_nodes(minority, False)
    time.sleep(20)
    failures = []
    try:
        run_lace(network, 1, "export", proposal_id, "--parts", "terms")
    except RuntimeError as error:
        if "is void" not in str(error):
            raise
        failures.append(str(error))
    finish_check(failures, "refused exports: " + str(len(failures)))
