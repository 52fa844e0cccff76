"""Both verifiers accept a genuine bundle beside an earlier export whose amendments all stay in effect.

org-0 is cut off and revokes org-4, and an auditor exports its amendments. The others revoke org-3, with a signature
of org-4. After the partition both revocations are in effect. --control lets the auditor export only then.
"""

from known_limits_helper import *

with Network(5, is_proxied=True) as network:
    first = prepare_amendment(network, (0, 1, 2), "revoke", "org-4", "--last-good-block", "none")
    second = prepare_amendment(network, (0, 1, 4), "revoke", "org-3", "--last-good-block", "none")
    network.isolate_nodes(network.organizations[0])
    time.sleep(5)
    require_success(run_client(network, 0, "amendment", "submit", first))
    require_success(run_client(network, 1, "amendment", "submit", second))
    auditor_directory = export_amendments(network, 0)
    time.sleep(3)
    network.isolate_nodes(network.organizations[0], False)
    honest_nodes = network.nodes[:9]
    require(
        wait_until(lambda: all(list_revoked_names(node) == ["org-3", "org-4"] for node in honest_nodes), 90, 1)
        is not None,
        "the revocations are not both in effect after 90 s",
    )
    time.sleep(5)
    if IS_CONTROL:
        auditor_directory = export_amendments(network, 0)
    bundle_path = network.root / "bundle.json"
    bundle_path.write_text(require_success(run_client(network, 0, "export", append_record(network.nodes[0]))))
    require_success(run_offline(network, "verify", bundle_path, *get_roster_flags(network)))
    arguments = [str(each) for each in (bundle_path, *get_roster_flags(network, auditor_directory))]
    results = [
        subprocess.run([*command, *arguments], capture_output=True, text=True)
        for command in ([network.binary, "verify"], [sys.executable, "verifier"])
    ]
    finish_check(
        [
            f"exit status {result.returncode}: {(result.stderr or result.stdout).strip()[:400]}"
            for result in results
            if result.returncode != 0
        ],
        f"void amendments at the nine honest nodes: {sum(len(node.get_status()['void_amendments']) for node in honest_nodes)}",
    )
