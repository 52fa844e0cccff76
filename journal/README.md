# Journal

One file per design decision: the problem, the options, their figures, and what went wrong. The manual in
[docs/](../docs) describes only the current product.

Files named `design-*.md` record decisions made before any product code existed. They label each figure by origin:

| Label | Origin |
|---|---|
| **model** | A throwaway simulation written to compare options. It shares no code with the product and was not kept. |
| **prototype** | A throwaway microbenchmark or relay on real hardware: shared AMD EPYC VMs, Go 1.26. Not kept either. |
| **calculated** | Arithmetic on the requirements. |

An option without a figure was rejected by argument, not by experiment. None of those figures describes the product;
[docs/performance.md](../docs/performance.md) does. Where a later entry contradicts a `design-*.md` file, the later
entry holds.

The requirements that the entries refer to: 300 organizations of three one-core nodes, about 20 peers per
organization, 40 ms round trips between organizations, 45,000 blocks/s at peak, 2 billion blocks of history, and
convergence of connected honest organizations within 10 s.
