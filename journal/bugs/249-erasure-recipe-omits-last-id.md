# 249: the erasure recipe's report omitted the last ID

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `request.ids` had no final newline. All records were erased, and `request.log` silently lacked the last one.
- **Cause.** The recipe read the file with the shell, which accepts fewer forms than `lace erase` and hides failures.
- **Fix.** `lace access-log --from-file` reads it as `lace erase` does, and prints each entry once.
- **Test.** endtoend `TestRecordsAndDecisions`, and its run of the guide.
- **Failed attempts.** None.
- **Cost.** A new flag.
