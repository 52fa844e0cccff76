# 371: a hedged read blamed its first node for another's failure

- **Found by** the models that develop the project, by reading the code.
- **How it showed.** A hedge to a dead or untrusted node failed before the first node answered `unavailable`. The client then
  avoided the first node for 2 s or took it for untrusted, and its final error gave that node's address with the other's cause.
- **Cause.** A hedged attempt returned its earliest error, and the retry loop records every error against the first node.
- **Fix.** It returns the first node's own error.
- **Test.** client `TestHedgedReadBlamesNoNodeForAnothersFailure`.
- **Failed attempts.** None.
- **Cost.** None.
