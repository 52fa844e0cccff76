# The last runs on VMs

## Questions

1. Do the three changes after [the third run](decision-load.md#the-third-run) keep the erasure p99 of `decision-peak.json` within 10% for 30 minutes? That needs a machine that nothing else loads.
2. Do the last changes to tailing and to the append path gain on one-core VMs, each by itself?
3. How does the final code run at the largest size that is available, beside `e5fe6420` and the bare relay, and where does its time go?
4. Do `lacecheck` and thousands of new seeds find a violation in the final code?
