# 361: a refused process admitted the sibling that refused it

- **Found by** a model that acted as a tester, as a lead. It was reproduced in a unit test only.
- **How it showed.** A process whose link the callback disowns, and whose successor is not known yet, took the acceptor for
  present for 0.5 s at each dial. That can end its pairing. No answer was wrong, since reads need both ends to count each other.
- **Cause.** The hello of [272](272-callback-hides-successor.md) was an ordinary one.
- **Fix.** It omits the acceptor's own incarnation, without which no process is admitted.
- **Test.** cluster `TestRefusalHelloAdmitsNoSibling`.
- **Failed attempts.** None.
- **Cost.** None.
