# 51: the access log is on one disk (a limit of the design)

- **Found by** the models that develop the project.
- **How it shows.** A wiped disk loses that node's log of who read what, and a power loss its last second of reads. The log is not
  signed, and the monitoring port has no authentication.
- **Decision.** It stays. Replicating an entry before the response makes each read a commit on two disks. Reads would then stop
  beside a full disk and a dead node, where [209](209-full-follower-blocks-reads.md) keeps them working, and the entries would
  stay in the own chain's log, which is never pruned. Replicating afterwards still loses the latest entries, and is what a log
  shipper does. A signature by the node proves nothing against its own operators, who hold the key. The monitoring port serves no
  content.
- **Way around.** Ship `api/access/` elsewhere, and keep the monitoring port on an internal network.
- **Test.** `access_log_is_lost_with_disk.py`, an expected failure.
