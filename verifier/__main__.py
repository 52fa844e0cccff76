"""Verify lace bundles and audit directories offline. Prints one JSON line each, and exits with 1 if any is invalid."""

import argparse
import json
import sys
from pathlib import Path

from audit import verify_audit
from bundle import verify_bundle
from codec import InvalidError


def main() -> int:
    parser = argparse.ArgumentParser(prog="verifier", description=__doc__)
    parser.add_argument("bundles", metavar="BUNDLE", type=Path, nargs="+")
    parser.add_argument("--genesis", type=Path, required=True, help="the network's genesis file")
    arguments = parser.parse_args()
    exit_status = 0
    for path in arguments.bundles:
        try:
            genesis = arguments.genesis.read_bytes()
            report = verify_audit(genesis, path) if path.is_dir() else verify_bundle(genesis, path.read_bytes())
        except InvalidError as error:
            report, exit_status = {"file": str(path), "error": str(error)}, 1
        except OSError as error:
            parser.error(str(error))
        print(json.dumps(report))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
