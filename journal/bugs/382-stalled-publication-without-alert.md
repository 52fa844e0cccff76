# 382: a stalled publication raised no alert

- **Found by** the models that develop the project, by reading the rules.
- **How it showed.** No rule compared the committed with the published sequence. Acknowledged blocks could thus stay inside the
  organization unnoticed, as after a failure of the leader's signing calls, while its nodes were ready.
- **Cause.** `LaceNodeStalled` covers only the blocks of other members.
- **Fix.** `LacePublicationStalled` fires when no node has published a committed block for three minutes.
- **Test.** Its case in `packaging/alerts_test.yml`.
- **Failed attempts.** None.
- **Cost.** None. It also fires while a restored organization fetches a graph that its backup lacked.
