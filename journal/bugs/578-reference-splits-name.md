# 578: `--reference` split a member's name at a comma

- **Found by** a model acting as tester.
- **Symptom.** `--reference 'Alder Bank, N.A.:1'` failed with an unknown member.
- **Cause.** The flag takes a list with commas, and only lists of members were joined again.
- **Fix.** A part that is neither an ID nor a position is joined to the position that follows it.
- **Test.** `TestListOfIDsKeepsPositionsWithCommas`.
- **Cost.** None.
