# 290: a certificate with a sibling's index stopped all three nodes

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Node 1 was renewed with `--node-index 0`. `lace config check` passed. At its next restart the process ran as
  node 0, and its later certificate fenced the real one.
- **Cause.** The index came from the certificate alone.
- **Fix.** A node marks its data directory with its index at its start. The node and `lace config check` refuse a certificate with
  another one.
- **Test.** endtoend `TestCertificateWithASiblingsIndexIsRefused`; the tester's script.
- **Failed attempts.** None.
- **Cost.** One empty file. A new node with an empty disk is still whichever node its certificate names, as a replacement must be.
