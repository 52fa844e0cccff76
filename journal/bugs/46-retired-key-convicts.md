# 46: a leaked key convicts its owner, also after its retirement (no fix possible)

- **Found by** the models that develop the project.
- **How it shows.** The holder of a retired signing key signs a second block at an old sequence, and the proof convicts the
  member.
- **Why no rule helps.** A proof is two signed blocks, and verifies offline. A thief who signs the second after the rotation
  produces the same bytes as a member that signed it before, and showed it to a victim who reports it late. A rule that acquits
  the first history acquits the second, so an offender would rotate its key to escape P4. A deadline for proofs needs a time that
  everyone accepts, and the graph has none. A replaced root key can certify a new signing key for the same reason: a credential
  has no time, and a member may not have rotated yet when the replacement arrives.
- **What limits it.** A retired signing key cannot extend the chain, and `LaceRetiredKeyPresent` fires until the nodes have
  dropped it.
- **Test.** `retired_signing_key_convicts_owner.py`, an expected failure.
