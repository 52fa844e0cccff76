# 166: the check of `lace import` passed three kinds of malformed line

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A `null` reference, or terms with the envelope's prefix, failed only after the other lines were appended.
  `"\\ufffd \ud800"` was stored with U+FFFD for the surrogate.
- **Cause.** Only the node checked the prefix and sequence 0. The count of escapes took an escaped backslash for the start of one.
- **Fix.** `AppendRequest.Validate` checks the prefix for both, the import refuses sequence 0, and escaped backslashes are masked
  before the count.
- **Test.** importer `TestCheckNamesLineAndCause`.
- **Failed attempts.** None.
- **Cost.** None.
