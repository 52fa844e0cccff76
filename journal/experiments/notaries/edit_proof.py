"""Usage: edit_proof.py GENESIS BUNDLE. Changes each byte of the bundle's file in turn, and removes each attestation.

It verifies the edits with the Python verifier, and with edit_proof.go, which it expects as the program ./edit_proof.
"""

import functools
import json
import multiprocessing
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "verifier"))
import bundle
import ed25519
import roster
from blocking_notes import has_blocking_note
from codec import InvalidError
from notes import Requirement
from stamps import DateRequirement

# Both are pure, and would otherwise take a second for each edit.
vars(ed25519)["verify_signature"] = functools.cache(ed25519.verify_signature)
vars(bundle)["Roster"] = functools.cache(roster.Roster)
GENESIS, PROOF = Path(sys.argv[1]).read_bytes(), Path(sys.argv[2]).read_bytes()
NOTARIES = tuple(stamp["creator_name"] for stamp in bundle.verify_bundle(GENESIS, PROOF)["stamps"])
REQUIRED = Requirement(date=DateRequirement(2**62, NOTARIES, len(NOTARIES)))
FIELDS = json.loads(PROOF)


def create_edit(index: int) -> bytes:
    if index < len(PROOF):
        return PROOF[:index] + bytes([PROOF[index] ^ 1]) + PROOF[index + 1 :]
    index, attestations = index - len(PROOF), FIELDS["attestations"]
    return json.dumps(FIELDS | {"attestations": attestations[:index] + attestations[index + 1 :]}).encode()


def is_accepted(index: int) -> bool:
    try:
        proof = create_edit(index) if index >= 0 else PROOF
        return not has_blocking_note(bundle.verify_bundle(GENESIS, proof, (), REQUIRED))
    except InvalidError:
        return False


edit_count = len(PROOF) + len(FIELDS["attestations"])
with subprocess.Popen(["./edit_proof", sys.argv[1], *NOTARIES], stdin=subprocess.PIPE) as program:
    assert program.stdin
    for edit in (PROOF, *map(create_edit, range(len(PROOF), edit_count))):
        program.stdin.write(json.dumps(edit.hex()).encode())
print("Python accepts the original:", is_accepted(-1))
with multiprocessing.get_context("fork").Pool(4) as pool:
    print("Python accepts", sum(pool.map(is_accepted, range(edit_count), 64)), "of", edit_count, "edits")
