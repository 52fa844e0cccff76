# 62: `lace bootstrap` accepted a directory with data

**Found by** a model acting as tester.

**How it showed.** The command succeeded beside an own chain. Kubernetes' first-start overlay, which relies on a refusal, could stay applied unnoticed.

**Cause.** It made no check.

**Fix.** It refuses a nonempty `own/log`, unless the mark of an unfinished bootstrap is still there. The check of `lace restore`
is too strict: nodes that wait for a bootstrap have already created `own/`.

**Tests.** endtoend `TestBootstrapRefusesADirectoryWithAnOwnChain`, `TestWipedOrganizationWaitsForAnOperator`.

**Cost.** A script that runs `lace bootstrap` before every start now fails.
