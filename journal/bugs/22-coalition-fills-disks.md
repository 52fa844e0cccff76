# 22: a coalition fills disks within the rules (open)

**Found by** the models that develop the project, from the rules.

**How it shows.** A forker and an importer can make a node store 80 GiB at once, and 300 GB a day until the importer is revoked. The simulator checks that bound in every seed.

**Why no rule avoids it.** Before any proof exists, a forker can give each of an honest member's three nodes another branch of one quota, and the member can reference all
three. By P2 and P3 every node must then store them. An importer that signs the same references and says the same sends the same messages. So each member in good standing can
bring three quotas of a forker. The allowance is four, for overdrafts ([bug 68](68-forker-overdraws-allowance.md)).

**Fixed parts.** Two ways past the bound are closed: [bug 310](310-gate-overdraws-account.md) and [bug 311](311-exemption-covers-forked-ends.md).

**Test.** The stated bound holds: simulator `TestImportedForksAreChargedToTheImporter`. `testdata/known-issues/coalition_exceeds_its_quotas.py` shows that it exceeds both members' quotas.

**Way around.** A smaller quota in the genesis, and the revocation of the importer.
