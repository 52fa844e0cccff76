# 447: a void root key without an acceptance stops chains, and made exports invalid (open in part)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member had lost its signing key, and replaced its root key in a partition. A concurrent `change-governors`
  voided that. A bystander's chain, which pointed to a block under that key, stopped at the other side, and its exports failed
  both verifiers.
- **Cause.** Only an acceptance by an earlier signing key keeps a void root key valid. The fix of 435 knew only accepted keys.
- **Fix.** An export is refused whenever its roster lacks a root key that it needs. The chain still waits until the governors pass
  the key again, which `LaceVoidAmendment` asks for.
- **Test.** apiserver `TestExportUnderAVoidKeyIsValidOrRefused`. `unaccepted_root_key_stops_bystander.py` in
  `testdata/known-issues` is expected to fail.
- **Failed attempts.** On paper: keeping the key valid without an acceptance. Its only evidence is a void amendment, which retired
  governors can sign for any member, and they could then convict it.
- **Cost.** None.
