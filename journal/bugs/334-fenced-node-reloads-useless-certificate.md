# 334: a fenced node reported a reload that could not help it

- **Found by** a model that develops the project, in the output of the script of bug 172.
- **How it showed.** A node had restarted with a certificate that a future-dated one had replaced. `lace reload` with another
  certificate of the present succeeded, and the node stayed fenced.
- **Cause.** The reload compared the new certificate only with the one that the process had loaded.
- **Fix.** It also compares it with the one that has superseded the process, and names the `--later-than` that is needed.
- **Test.** endtoend `TestCertificateFromAClockThatIsAheadIsUsedAndCanBeReplaced`.
- **Failed attempts.** None.
- **Cost.** None.
