# 262: `--json disclose` and `--json export` printed several lines

- **Found by** a model that acted as a tester, by reading the code.
- **How it showed.** The manual promises one line per result.
- **Cause.** Both wrote the file as the node had indented it.
- **Fix.** With `--json` they compact it.
- **Test.** endtoend `TestRecordsAndDecisions`.
- **Failed attempts.** None.
- **Cost.** None.
