# Levers that change no code path

## Question

On a one-core VM every wake-up runs on cold caches, and a TLB miss walks two page tables. The node's profile is flat. Could the compiler
or the memory layout take a large part off all of it at once? A machine with warm caches cannot answer that.

## Method

`390d714a` at speed 1, with [these switches](experiments/runtime-levers/switches.patch). `steady-165.json` cut to 22 s, with `--running 60-66` on 21 one-core VMs, and
the other members simulated on a 22nd. That costs a twentieth of 495 VMs, and shows the same CPU time and the same kind of tail: the hosts
withheld 10 to 70 ms/s of the median VM, and 110 to 370 at p90.

A VM's speed changes by several percent between runs. The load generator on it always does the same work, so the last column divides by its CPU time.

| Variant | Node, mean CPU ms/s | Over the load generator's |
|---|---|---|
| `e5fe6420`, with its own generator | 324 | 6.33 |
| Unchanged | 322, 318 | 5.96, 6.07 |
| Profile-guided optimization, from a profile of these VMs | 317, 328 | 5.92, 5.94 |
| Huge pages for the heap | 308, 314 | 5.65, 5.94 |
| Huge pages for the heap and the program text | 318, 314 | 5.58, 5.87 |
| Both kinds of huge pages, and the profile | 311 | 5.74 |
| A ballast of 4 MiB, or 128, instead of 32 | 332; 324 | 5.78; 5.93 |
| Rounds are spaced from a processing delay of 3 ms, not 10 | 332 | 5.82 |

## Decision

**None is taken.** The profile gains about 2%, and would have to be renewed with each change. Huge pages gain 2 to 5% for 10 to 25 MiB, and need
a job that follows the runtime's mappings. The differences are hardly above the noise, and the target needs 40%.

## What the profile showed instead

| `perf` of nine VMs, ms/s | |
|---|---|
| The node | 335 |
| The replica's loop | 200 |
| Of that: signatures; gate and commit; handling of messages | 91; 31; 28 |
| The sequencer's loop; its writes | 32; 10 |
| In all of those: system calls; allocations | 41; 19 |
| Outside the node: the packet tunnel; the load generator | 97; 41 |

## Wrong guesses

- That cold caches mean TLB misses which the guest can remove. The host's pages are not the guest's to choose.
- That [own appends](lean-on-495-machines.md) are the whole gap. That profile was of the busiest members. At a median member, signatures cost as much as all appends.
