# 411: `submit` accepted an endpoint update without effect

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An earlier update, or one from before a new root key, printed `submitted`, and the endpoints stayed.
- **Cause.** The submission's check compared only amendments.
- **Fix.** It refuses an update unless the member then has its endpoints.
- **Test.** roster `TestSubmissionOfAnEndpointUpdateWithoutEffectIsRefused`; the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
