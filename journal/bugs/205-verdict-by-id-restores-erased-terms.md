# 205: a verdict by ID that overlapped an erasure stored the erased terms again

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One client approved a proposal by its ID while another erased its import. Both succeeded, and the terms were
  readable again (5 of 40).
- **Cause.** The fix of bug 100 copies the terms into the verdict if the import is erased, also when the node had just read them
  from that import.
- **Fix.** Only terms that the caller brings are stored again. The outcome is that of the order approve, then erase.
- **Test.** `TestVerdictByIDThatOverlapsTheErasureOfItsImportKeepsNoTerms`.
- **Failed attempts.** None.
- **Cost.** None.
