# 254: a revoked member could not renew its certificates by the manual

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With the revocation among its amendments, `lace config check` failed, and so would `systemctl reload`.
- **Cause.** The check treated a revocation as a defect of the certificate, unlike the node itself.
- **Fix.** Both use one function. `lace status` still says that the member is barred.
- **Test.** endtoend `TestMemberThatWasRevokedWhileOfflineLearnsWhy`.
- **Failed attempts.** None.
- **Cost.** None.
