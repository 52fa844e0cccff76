# Showing that a member is down

**Problem.** With every peer cut, the console showed a lag of 0 and a green badge. Lag is what a neighbor advertises minus
what the node holds, so it is 0 whenever nobody advertises. Status must also say whether a member can be heard at all. An idle
member publishes nothing, so the age of its last block cannot tell.

| Option | Result |
|---|---|
| Reachable while any neighbor advertises a route | Wrong. The remaining nodes route through each other. In a devnet of four organizations the distance rose by about 140 per second, which would take about 55 s to reach 8,000 |
| Also unreachable after three rises without a new block, until 5 s pass without one | Failed 2 of 8 browser test runs on an overloaded machine. One trace stayed at 5,130 for 11 s, which passed for a detour |
| Also unreachable from a distance of 2,000 without a new block (chosen) | A stopped member shows as down within a few seconds. An idle member behind two standby links shows as down although it runs, which errs toward "unknown" |
| Advertise the age of the last contact with each member | Not built. Loops cannot lower an age, so it needs no thresholds, but it adds periodic traffic to idle links and a field that leaves the organization |

The first guess, that the count proceeds steadily, was wrong: its steps are 10 or 1,000, depending on the links of the loop, and it
pauses. Why it pauses for so long is not established: even standby links advertise every second. With the chosen rule, the test passed 20 of 20 runs.
The result affects only status and the console, never routing.
