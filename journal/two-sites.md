# Make each commit reach two sites

## Problem

Most banks have two data centres, so two nodes share one. Those two are a quorum, and the faster one. With 20 ms of round trip to the third node and 150 appends/s,
the loss of the first site lost 2 to 16 acknowledged records per run.

## Options

| Option | Verdict |
|---|---|
| Hold each receipt until the second site has its entry | Followers answer requests too, so each would need the lone node's progress in a further message. Erasures, duplicates and publication would each need the same wait, or a published block could be missing from the survivor |
| Remove the near follower from the Raft quorum while both sites are up | A change of membership is itself an entry in a log that may be rolled back, and would be due exactly when a site fails |
| **The leader lowers the near follower's acknowledgements to what the lone node has synced** | A lower acknowledgement is still true, so Raft's safety is untouched. Whatever waits for a commit waits for both sites, with no new message |

Followers commit by themselves what they and the leader have synced, so the leader's report of its own progress has the same limit. If the lone node leads,
its own fsync is the limit: its two followers could otherwise commit without it.

The limit never falls below the end of the earlier terms. Those entries cannot commit by counting, and an acknowledgement of index 0 would make Raft send the whole log again.

`mesh.sites` lists all three nodes, not only its own. A node that starts while the lone node is down then knows what is missing, and a mistake is found when the file
is loaded. The hello carries the resulting rule only to report a mismatch.

## The leader and the clients

An append takes one round trip between the sites wherever the leader is, if the client uses its nearest node, as it does anyway. So leadership needs no new rule.
The batcher must not defer the lone node's entries, which it otherwise would, since that is the slower follower.

## When the lone node is away

A closed link does not end the wait at once: a site's uplink can fail a moment before its machines do. The leader gives up after 1 s, and waits again once the lone node
has kept up for as long, so a slow one cannot stall every other append. A planned stop ends the wait immediately. The first version noticed that only at its next tick, when the node had
already gone, and so paused appends for the full second. A lone leader that was cut off cost two timeouts, the election's and this one, until the new leader counted that silence.

The strict setting never gives up. Content reads then fail too if an entry was in flight, because the lone node may have committed it by itself.

## Results

Real processes, five clients at 150 appends/s in the first site, three runs each. That site is destroyed, two empty nodes start, and `lace recover` runs.

| | Without `mesh.sites` | With |
|---|---|---|
| Median acknowledgement | 1.6 to 1.9 ms | 23.3 to 24.1 ms |
| Acknowledged records that are gone | 2, 11 and 16 | 0 |
| From the command to three ready nodes | 6 to 7 s | 6 to 7 s, of which 6 s is the wait for peers that were admitted meanwhile |

Without the limit, 51 of the 90 seeds of `TestLossOfTheFirstSiteLosesNoAcknowledgedRecord` fail.
