# 3: a barred member's list by time omitted acknowledged records

**Found by** the models that develop the project, which had documented it as a limit. A model acting as tester reproduced it.

**How it showed.** A member appended while it was revoked. `lace list --from --before` then exited with 0, without 12 to 42
records whose content it still served.

**Cause.** The wait for the publication of the selected records ended successfully for a barred member, which publishes
nothing.

**Fix.** The list fails with `failed_precondition`, and names the first unpublished block and the `last_sequence` that lists
the others.

**Tests.** apiserver `TestListOfAPeriodFailsIfABarredMemberCannotPublishItsRecord`.

**Cost.** That list waits 2 s before it fails. The unpublished records are reachable only by the IDs of their receipts.
