# What a proof does not show

## Problem

Three proofs verified and misled. After one append on a clock 30 days ahead, a period's export ended at that record and
was empty. Without a rejection's terms, an audited day showed no rejection and "withheld 0". Without its cancellation,
a decision read `approved`. A first-release bundle also changed from `reject` to `approve`, because verdicts no longer
needed a reference. And after kills, 19 of 4,416 proposals and verdicts had no entry in an access log.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Omissions | One list of notes, derived in `bundle` and in the Python verifier, with a code, a count and block IDs | Refusing incomplete bundles: withholding is the purpose of a disclosure. Remarks in the CLI, as before: JSON readers and the second verifier had none |
| Wrong clocks | The export searches the whole chain, and opens only the metadata of other records in between | Monotonic times: one wrong clock would falsify 30 days of records. One span with all parts: it discloses other periods |
| First-release verdicts | On a proposal without tag and rule, a referencing verdict takes precedence, and a note marks any difference | Either rule alone changes the meaning of one release's bundles |
| Access log | An fsynced entry before the append, with the block's tag or an import's proposal. Concurrent calls share the fsync | The token's name in the Raft entry: it survives a lost disk, but changes the stored format |

## What remains

- A verifier cannot see that a directory was cut at a record with a wrong time. `distant_boundary` is a heuristic, which
  misses an error shorter than the period.
- An honest decision bundle can have `chain_gap` too: it omits most blocks of each chain, and one could hold an earlier verdict.
- The latency of the added fsync was not measured.
