# A table of multiples for each busy key

## Problem

Signatures were a third of a node's CPU time at the peak: 24.5 µs each in a running node, and 1.8 kB of garbage inside the library's batch.
A tick's batch has about one signature per key, so adding up the terms of a key saves nothing.

## Limit

The batch equation needs a square root (250 squarings) and 71 point additions per signature. With tables for the base point and the key,
[S]B - [k]A is 67 mixed additions of 7 multiplications and no doubling, and one inversion serves the whole batch. At 12 to 16 ns per
multiplication that is 6 to 8 µs, beside 134 cache lines from memory and 1.5 µs for SHA-512 and the scalars.

## Options

165 keys in random order, batches of 18 and 37, after 48 MiB of other memory traffic; the variants alternate within one process, on a shared machine.

| Bits per window: key, base | KiB per key (own limbs) | µs with `filippo.io/edwards25519/field` | µs with four 64-bit limbs |
|---|---|---|---|
| The batch equation | | 23.7 | |
| 5, 8 | 77 | 20.9 | 16.5 |
| 6, 10 | 129 | 18.3 | 14.3 |
| 6, 12 | 129 | 17.8 | 13.6 |
| 7, 12 | 222 | 16.1 | 13.0 |
| 8, 13 | 384 | 14.7 | 11.9 |

With **four limbs**, 6 and 11 bits took 12.8 to 13.9 µs against 20.4 to 23.3 in `BenchmarkVerify` (four runs, 300 keys). On one-core VMs they took signatures from 91 to
66 ms per second, nearly all of it arithmetic. So the product has 12 bits for the base point, and 7 for the keys, or 6 if the members would not fit 72 MiB.
With 8 bits, 495 VMs spent 18 ms per second on building tables between their 5th and 15th second under load, to save 4 from then on.

- **Three field operations are our own Go code.** The library's arithmetic gave only half of the gain. Everything else, the tables' contents and the final
  comparison included, is the library's. An error in them would reject a valid signature, which the batch equation then accepts. It could accept an invalid one only if a signer
  found an R that equals a wrong result which depends on the hash of R.
- **The tables lie outside the heap**, in huge pages. On the heap they had cost twice their size. Without huge pages a signature took 20.0 µs instead of 18.2 (library limbs, in a node, one run each).
- A product-scanning multiplication was no faster than rows: the compiler moves each operand through RAX either way.
- Networks under the `cofactorless` rule get no tables, since they have chosen the certified module.

## Later: a library's arithmetic

Cloudflare's CIRCL exports the same four limbs, with MULX assembly, and has replaced our three operations. On a quiet core an addition took 96 ns against 102. In 40 alternating runs of `BenchmarkVerify` on a shared machine a
signature took 9.2, 11.1 and 12.1 µs at p10, p50 and p90, against 9.3, 11.6 and 14.2. On seven VMs signatures took 44 ms per second against 49 and 47. All of these but the first include starting a sum with its first term, which saves 6 of 413
multiplications. **The library's portable code, which arm64 gets, took 14 to 18% longer than ours** on this CPU.

## Wrong guess

[organization-tick](organization-tick.md) rejected tables because one addition of the library took 325 ns. That was its general addition. The mixed one takes 150 ns, and 120 with four limbs.
