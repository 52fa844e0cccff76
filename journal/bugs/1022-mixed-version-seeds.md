# 1022 and 1023: four of 1,000 new seeds with mixed versions fail (open)

- **1022,** seeds 9400352, 9400520 and 9400688. All three nodes are restored while one still has protocol version 4, so the cluster keeps its empty ID. Then one disk from before that restore returns.
  In two seeds that node raises the signing alarm. In 9400520 it becomes the leader, by its higher term, and **both siblings** raise it. They keep their logs, but the alarm tells the operator to empty
  them, although the leader's disk is the wrong one. The changelog already requires this release on all three nodes for a restore, but nothing enforces that. The simulated node of version 4
  runs today's code, so this says nothing about three real nodes of the fourth release, which infer their histories.
- **1023,** seed 9400988. During the first start, one disk is wiped and then rolled back. Both siblings close each link to that node as replaced, it raises no alarm, and all three wait for an answer.
  The cause is not established.
- **Tests.** `old_disk_after_mixed_restore_stops_signing.py` and `rollback_stalls_first_start.py` are expected to fail. Each runs its seed, so an unrelated change can make it pass.
