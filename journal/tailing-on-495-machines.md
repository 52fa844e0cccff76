# Tailing and yields on 495 machines

## Questions

On 21 VMs, a node that tails a sibling stays within 0.7 s while a script takes its core, and yields within a tick shorten the acknowledgement. Those runs had no routes through slow nodes, and no real slowest VM of 495.

1. Is the last node now as early as the bare relay's, and what does tailing gain by itself?
2. Where does the time go?
3. Do `mixed-165.json` and `uneven-165.json` hold, and do the split and the return with two entries?
