# 185: the manual's signing procedure defeated the fix of bug 146

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A dishonest governor delivered a forged `amendments` directory with a routine proposal. In it, a void
  revocation of an honest member was in effect, so the honest governors' `sign` ratified it.
- **Cause.** The guide had the directory travel with the proposal. Files carry no votes, so whoever supplies them chooses what is
  in effect.
- **Fix.** Each governor exports the roster from its own nodes, and only the proposal travels. `show` and `sign` name the kind and
  the subject of each ratified amendment.
- **Test.** endtoend's run of the guide follows the new steps; cli `TestShowNamesWhatAChangeOfGovernorsRatifies`. The tester's
  script passes with `--control`, which is the new procedure. An offline host cannot tell a forged directory from its own.
- **Failed attempts.** None.
- **Cost.** One more delivery per governor.
