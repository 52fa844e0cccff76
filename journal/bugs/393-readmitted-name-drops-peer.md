# 393: an explicit peer was dropped once its member was admitted again

- **Found by** a model that acted as a tester, by reading.
- **How it showed.** A convicted member returned under its name and a new ID, without a revocation of the former. In a test, an
  entry of `mesh.peers` with that name then selected neither.
- **Cause.** A name was resolved only among unrevoked members, and a conviction is not in the roster. The error went unreported
  until the next start or reload.
- **Fix.** In `mesh.peers`, a name means the successor. Commands and the API still ask for an ID: `revoke NAME` is then likely
  meant for the predecessor.
- **Test.** node `TestExplicitPeerFollowsAMemberThatIsAdmittedAgainWithoutARevocation`.
- **Failed attempts.** None.
- **Cost.** None.
