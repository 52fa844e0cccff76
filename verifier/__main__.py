"""Verify lace bundles and audit directories offline, and print one line of JSON for each.

The exit status is 1 if any is invalid, and otherwise 3 if any does not establish its claim.
"""

import argparse
import json
import sys
from pathlib import Path

from amendments import load_amendments, omit_void_amendments
from audit import verify_audit
from blocking_notes import has_blocking_note
from bundle import verify_bundle
from codec import InvalidError
from notes import Requirement
from records import PART_NAMES
from stamps import DateRequirement
from typed_time import parse_typed_time

EXIT_INVALID, EXIT_UNPROVED = 1, 3


def main() -> int:
    parser = argparse.ArgumentParser(prog="verifier", description=__doc__)
    parser.add_argument("bundles", metavar="BUNDLE", type=Path, nargs="+")
    parser.add_argument("--genesis", type=Path, required=True, help="the network's genesis file")
    parser.add_argument(
        "--amendment", type=Path, action="append", default=[], help="a signed amendment file, or a directory of them"
    )
    parser.add_argument(
        "--require", help="parts that every record must open unless it is erased, such as terms,payload"
    )
    parser.add_argument("--kind", help="exempt the records that are shown to be of another kind from --require")
    parser.add_argument("--before", type=parse_typed_time, help="date or time before which the block must have existed")
    parser.add_argument("--notaries", help="the members whose clocks you trust for --before, separated by commas")
    parser.add_argument("--required-notaries", type=int, default=0, help="how many must agree (default: a majority)")
    arguments = parser.parse_args()
    parts = () if arguments.require is None else tuple(name.strip().lower() for name in arguments.require.split(","))
    if not set(parts) <= set(PART_NAMES) or arguments.kind == "" or (arguments.kind and not parts):
        parser.error(f"--require takes any of {', '.join(PART_NAMES)}, and --kind needs it and a value")
    date = None
    if arguments.before is not None and arguments.notaries:
        date = DateRequirement(arguments.before, tuple(arguments.notaries.split(",")), arguments.required_notaries)
    elif arguments.before is not None or arguments.notaries is not None or arguments.required_notaries:
        parser.error("--before and --notaries need each other, and --required-notaries needs both")
    required = Requirement(parts, arguments.kind, date)
    exit_status = 0
    for path in arguments.bundles:
        try:
            genesis = arguments.genesis.read_bytes()
            supplied = omit_void_amendments(genesis, load_amendments(arguments.amendment))
            if path.is_dir():
                report = verify_audit(genesis, path, supplied, required)
            else:
                report = verify_bundle(genesis, path.read_bytes(), supplied, required)
            if has_blocking_note(report):
                exit_status = exit_status or EXIT_UNPROVED
        except InvalidError as error:
            report, exit_status = {"file": str(path), "error": str(error)}, EXIT_INVALID
        except OSError as error:
            parser.error(str(error))
        print(json.dumps(report))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
