# 320: a torn line of the access log failed `lace check` for good

- **Found by** the models that develop the project, from the code.
- **How it showed.** After a crash or a full disk, the check reported the log as damaged at each later run.
- **Cause.** It took every line without valid JSON for corruption. A short line also overwrote only the start of a longer one that
  had failed, and left the rest.
- **Fix.** The start of a line passes, unless its checksum differs as far as it goes. The line after a failed write is padded with
  spaces to cover it.
- **Test.** `TestCheckReportsEveryFlippedBitAndNoTornLine`, `TestShortLineOverwritesAllOfAFailedWrite`.
- **Failed attempts.** None.
- **Cost.** A file that has lost its end passes, like one that a crash has cut. `lace access-log` still shows the torn line as
  `damaged`.
