# 48: retired governors can mislead a host that has only the genesis (no fix possible)

- **Found by** the models that develop the project.
- **How it shows.** A majority of a retired set signs another amendment, and `lace amendment show` or `lace verify` accepts it
  beside the genesis file.
- **Why no rule helps.** That host's input is the genesis and the invented amendment. It is the same input as in a history in
  which those governors were never retired and passed the amendment honestly, which the host must accept. Only further input tells
  the two apart: the exported amendments for a verifier, and the members' votes for a node. Both are used where they are present.
- **Test.** `retired_governors_mislead_offline_host.py`, an expected failure. It also checks that a node refuses the amendment.
