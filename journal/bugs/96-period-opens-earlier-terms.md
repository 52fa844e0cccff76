# 96: a period's export opened terms from before the period

- **Found by** a model acting as tester.
- **Symptom.** `lace export --from --before --parts terms` held the terms and the salt of an earlier proposal that was closed or
  answered in the period. No report named that block, so the exporter could not notice. `--first` and `--last` did the same.
- **Cause.** It was deliberate: a verdict is readable only with its proposal's terms, so the node added them. No page said so.
- **Fix.** An interval opens nothing outside itself. A period can take several bundles, each of which is verified alone, so the
  request can name the period, and the node then adds the terms of those proposals whose keeping record has a time in it.
- **Tests.** `TestDecisionCommands`, with the cases on periods and intervals.
- **Rejected.** A note for opened blocks outside the interval would tell only after the disclosure, and changes the reports of released vectors.
- **Cost.** A verdict on an earlier proposal is no longer counted in the period's report. It has the note `unreadable_tag`, and
  `lace export ID --parts terms` proves it.
