# 263: no alert preceded the expiry of an API intermediate

- **Found by** a model that acted as a tester, by reading the code.
- **How it showed.** Clients would refuse the node while its metric showed months of validity.
- **Cause.** Only the leaf's end was reported.
- **Fix.** The metric, the log and `lace config check` report the earliest end in the certificate file.
- **Test.** node `TestAPICertificateExpiresWithItsIntermediate`.
- **Failed attempts.** None.
- **Cost.** None.
