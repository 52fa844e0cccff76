# Slow nodes and second entries on 495 machines

## Questions

The tail is made by the slowest of hundreds of VMs, and by routes through them. [21 VMs](runtime-levers.md) among simulated members have no such routes.

1. After signature tables, routes that avoid stalling nodes, and cheaper rounds: where does the time go, beside `e5fe6420` and the bare relay?
2. Does a second entry gain 40 ms at the last organization's p99, now that a duplicate is cheap?
3. Do `mixed-165.json` and `uneven-165.json` hold their promises?
4. Does the faster failover still cause more elections than `e5fe6420`?
