# 165: one untrusted certificate ended the client's retries

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With two nodes down for 2 s and a bad certificate at the third, `lace append` failed after 0.02 s.
- **Cause.** The client gave up once three attempts had failed and the last was a certificate error.
- **Fix.** It gives up early only if the latest failure of every node is a certificate error.
- **Test.** client `TestOneUntrustedNodeDoesNotEndTheRetries`.
- **Failed attempts.** None.
- **Cost.** None.
