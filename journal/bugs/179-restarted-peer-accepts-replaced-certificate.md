# 179: a restarted peer linked to a replaced mesh key again

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a renewal, the node stopped and its peer restarted. The holder of the replaced key then got a link, and
  the graph.
- **Cause.** The certificate generations of other organizations' nodes were only in memory.
- **Fix.** The transport keeps them in a checksummed file, which it writes beside the link and not before it. A damaged file, or a
  generation in the future, is ignored, so neither can keep a valid node out.
- **Test.** transport `TestPeerRefusesAReplacedCertificateAfterItsRestart`.
- **Failed attempts.** None.
- **Cost.** A new file, `peer-generations`, with one write per new or renewed peer. A node that goes back to an earlier
  certificate needs a new one, even after its peers restart.
