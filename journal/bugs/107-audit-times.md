# 107: the two verifiers accepted different times

- **Found by** a model acting as tester.
- **Symptom.** `lace verify` accepted nine decimals or a decimal comma in `audit.json`, and only the Python verifier a lowercase `t`.
- **Cause.** Each left the syntax to its language's parser.
- **Fix.** Both check the same pattern and range of years, which format.md now states. That also settles offsets of 24 hours or 60 minutes, and the year 0.
- **Test.** `TestVerifiersAcceptTheSameAuditTimes`.
- **Failed attempts.** None.
- **Cost.** None. `lace export` has never written such times.
