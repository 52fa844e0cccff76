# Three full disks raised no alert

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Every append failed, yet all nodes were ready, and no rule was pending or firing.
- **Cause.** The only rule on space needs a falling value, and none used the stall.
- **Fix.** The gauge `lace_disk_full`, the alerts `LaceDiskFull` and `LaceNodeStalled`, and a problem in `lace status`. `/readyz`
  and `lace status --wait` still pass: such nodes serve reads and erasures, and the remedy is a rolling restart.
- **Test.** The case of a full disk in `packaging/alerts_test.yml`. `full_nodes_stay_ready.py` shows the rest, as an expected failure.
- **Failed attempts.** None. Failing `/readyz` was rejected: a load balancer would drop all three nodes, and with them reads and
  erasures. A failing `--wait` would stop the restarts that add space after the first node.
- **Cost.** None.
