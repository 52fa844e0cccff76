# Showing that a member is down

**Problem.** With every peer cut, the console showed a lag of 0 and a green badge. Lag is what a neighbor advertises minus
what the node holds, so it is 0 whenever nobody advertises. Status must also say whether a member can be heard at all. An idle
member publishes nothing, so the age of its last block cannot tell.

| Option | Result |
|---|---|
| Reachable while any neighbor advertises a route | Wrong. The remaining nodes route through each other. In a devnet of four organizations the distance rose by about 140 per second, which would take about 55 s to reach 8,000 |
| Also unreachable after three rises without a new block, until 5 s pass without one (chosen) | A stopped member shows as down within a few seconds. The browser test passed 18 of 18 runs, six at a time |
| Also unreachable from a distance of 2,000 without a new block | Dropped; see below. It would show an idle member behind two standby links as down |
| Advertise the age of the last contact with each member | Not built. Loops cannot lower an age, so it needs no thresholds, but it adds periodic traffic to idle links and a field that leaves the organization |

**A wrong guess.** The chosen rule first failed 2 of 8 runs, with a distance that stayed at 5,130 for 11 s. That looked like a slow
count over standby links, hence the third rule, which still failed 1 of 20 runs at a distance of 1,020. Goroutine dumps showed the
cause: a surviving node's loop had deadlocked while it closed a polled link, and its neighbors kept its last routes. That deadlock is
fixed, but the limit remains: a neighbor that hangs with open links, or lies, keeps a stopped member reachable.

## Ending the count

That rule informed only status. The count went on, and moved 20 to 330 subscriptions per node and second on 495 VMs. Now a node
withdraws a route for 3 s if it grows by 150 ms while its creator is quiet, and status only asks whether any neighbor offers one.
With one of 12 simulated organizations cut off, the subscriptions and route messages from 8 to 16 s after the cut fell from 4,247
to 0. A feasibility condition, as in Babel, was rejected on paper: it needs new sequence numbers, which an idle member does not
issue. The price is that an idle member can show as down for about 3 s when its only route becomes much longer.
