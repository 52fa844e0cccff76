# 474: a directory beside the access log failed every backup

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a log shipper had created `api/access/shipped`, `lace backup` failed.
- **Cause.** The backup read every name in that directory as a file.
- **Fix.** It copies only regular files.
- **Test.** backup `TestBackupSkipsADirectoryBesideTheAccessLog`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
