# 31: a cursor beyond 4,096 heads ends with one node's log (no fix possible)

- **Found by** the models that develop the project.
- **Symptom.** Such a cursor names a position in one node's log. After a wipe of that node it is refused, and a reader that starts again gets blocks twice.
- **Why it is open.** A cursor that is valid on each node must name every head. A forker can create any number of them, and a cursor's size is bounded.
- **Way around.** Start without a cursor, and skip known block IDs.
