# A first stamp in the future keeps its minute

**Found by.** The model that wrote the notaries.

**How it showed.** A notary that started with a clock ten years ahead kept that minute after the correction. It dated everything late, and voted `expired` on every decision.

**Cause.** A notary never goes below the minutes that it has passed. Those advance by 16 per minute at most, but the first stamp sets them at once.

**Fix.** A leader whose clock has been behind the stamps for 16 times their span, counted in its own ticks, follows the clock. That is the bound of any other jump.
The span of a notary that has gone back is negative, so it does that once. The alert fires from the start.

**Cost.** A notary that is one hour old follows a clock that stays wrong for 16 hours, and then dates too early, as one that started with that clock would.

**Rejected.** A first stamp that two nodes confirm: they usually share their time source. A setting that resets the minute: an operator could backdate with it.

**Test.** notary `TestNotaryRecoversFromAFirstStampThatWasYearsAhead`.
