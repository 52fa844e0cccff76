# 160: a period from 0001-01-01 was exported in an endless loop

- **Found by** a model acting as tester.
- **Symptom.** `lace export --from 0001-01-01` never ended, and made about 470 list calls per second.
- **Cause.** The own chain's filter takes the zero time for no bound, so `recorded_before` with that time selected every record.
- **Fix.** The API passes that bound as the next nanosecond, which selects none.
- **Test.** `TestPeriodFromTheZeroTimeStartsWithTheChain`.
- **Failed attempts.** None.
- **Cost.** None.
