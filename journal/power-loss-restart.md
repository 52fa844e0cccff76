# Appends after a whole organization loses power

**Problem.** At peak, appends resumed up to 6 s after the processes started. The target is 3 s.

**Finding.** The protocol is not slow. On half a core, the logs show the links to the siblings after 0.5 s, a leader after 0.8 s, and the peers' confirmation
after 1.1 to 1.5 s. But 9 s without power leave 16,000 appends waiting in the client, which sent each again every 75 ms. A node decodes, salts and hashes a
record before it can refuse it, on the core that also recovers and catches up.

**Decision.** An append that every node has refused waits in the client. Three at a time keep trying, and any success releases all. Holding the appends at a starting node
instead would keep a client from a sibling that is ready.

`one-organization.json` with 1,500 appends/s at organization 0, whose one-core nodes run 60% of the time and lose power for 9 s. Three runs each, side by side
on a contended 32-core VM, in seconds from the start of the processes:

| Client | First acknowledgement | All 13,500 waiting appends |
|---|---|---|
| Each append retries | 1.9, 1.5, 1.5 | 3.8, 4.0, 4.4 |
| Three probe | 1.5, 2.4, 1.6 | 3.7, 3.5, 3.5 |

**The guess was mostly wrong.** The retries delay the backlog by half a second, but not the first acknowledgement, which meets the target either way. The rest is CPU time
for the backlog and for the catch-up of 400,000 blocks beside it. At half a core and 1,800 appends/s the backlog took over 5 s with both clients. Small VMs were not measured.

**Bounded steps.** That backlog reaches the sequencer at once, and one step of its loop used to take all queued requests, all reads behind a barrier, or all lookups of a batch's
references. A step now ends after 10 ms. Beside one batch with 64,000 references to old blocks, the longest single append took 97 ms against 142 (one run each). The lookups of one batch's
idempotency keys and of one erasure still take one step; 4,096 records bound both.
