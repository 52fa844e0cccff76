# 385: a replaced machine could stop before any sibling had logged it

- **Found by** `lacecheck`, in the fault `replace-and-return`. The fix of [299](299-old-site-convicts-despite-new-certificates.md)
  had caused it.
- **How it showed.** The old machine raised its own alarm after 3 s, but no current node reported it.
- **Cause.** All refused connections share one line per 30 s, which other refusals had used. Before, the machine kept dialing
  until it got a line.
- **Fix.** Refusals of a replaced certificate have a limit of their own, of one line per 2 s.
- **Test.** transport `TestReplacedCertificateIsLoggedAfterManyOtherRefusals`, and that run of `lacecheck`.
- **Failed attempts.** None.
- **Cost.** More log lines while the holder of a replaced certificate keeps dialing.
