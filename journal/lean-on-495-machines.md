# The leaner live path on 495 machines

## Questions

One machine cannot answer these, because the tail is made by the slowest of hundreds of VMs.

1. After pushed heads, one-packet rounds and one thread: where does the time go, beside `e5fe6420` and the bare relay?
2. Does the speed control stay out of the way on VMs that stall?
3. Do independent entries or a graph of diameter 2 gain now?
4. Is a larger timer slack for the runtime's monitor thread worth having?
5. Does the faster failover cause more elections? Do erasures finish under mixed traffic?
