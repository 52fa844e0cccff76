# 1051: while a node started, refusals of verdicts came back as `unavailable`

- **Found by** repeating `TestDecisionsKeepTheirStatesWhileNodesFail` under load. In 1 of 123 runs, three commits in a row of a rejected proposal got "an earlier attempt may be stored".
- **Cause,** inferred from the failures that 40 further runs printed. A node whose data directory is not open refused each write without saying that it was not submitted. It has no calls in progress and a working connection, so a busy client tried it first each time,
  and could then not report the next node's refusal as final. The limits on calls and connections had the same gap.
- **Fix.** `admission.WriteRefusal`, which answers every call that is not read, adds the suffix for writes. That node's streams now also get the message, instead of a bare status 503.
- **Test.** node `TestNodeWithoutAnOpenDirectoryReportsThatAWriteIsNotSubmitted`, which fails without the fix.
- **Cost.** None.
