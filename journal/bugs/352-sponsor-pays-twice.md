# 352: a flood's block was charged to its creator and to its honest sponsor

- **Found by** the models that develop the project, when another change shifted the timing of simulator `TestFloodDelaysNoHonestMemberAndChargesOnlyForReferences`.
- **How it showed.** One organization charged the honest members 1.3 MB of a flood, where the test allows 1 MiB.
- **Cause.** An exhausted account admits nothing until it has refilled for 5 s. A referenced block was charged to its sponsor meanwhile, and was also debited from that refill.
  With steady references the account never resumed, and the sponsors paid for the whole flood.
- **Fix.** Such a block still needs a sponsor, but that pays only if the account has no balance. In 24 seeds the largest charge fell from 1,319 to 698 kB.
- **Test.** That test, and ancestry `TestSponsorPaysNothingThatAnExhaustedAccountIsDebitedFor`.
- **Failed attempts.** On paper: no charge for what the peers advertise. A sequence does not say which block they hold.
- **Cost.** None.
