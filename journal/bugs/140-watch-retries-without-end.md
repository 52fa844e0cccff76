# 140: a watch that no node could serve reopened streams without end

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With two nodes down, `lace watch --own` opened about 800 streams a second, silently, and filled the access
  log.
- **Cause.** A node sends a first response, with only the cursor, before it reads. Each response reset the client's count of
  failures, so neither the backoff nor the retry timeout applied.
- **Fix.** Only a later response, or one with blocks or changes, resets the count.
- **Test.** client `TestWatchThatNoNodeServesBacksOffAndEnds`.
- **Failed attempts.** None.
- **Cost.** Such a watch now ends with `unavailable` after `RetryTimeout`, as the manual says.
