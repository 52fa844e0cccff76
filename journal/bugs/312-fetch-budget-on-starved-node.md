# 312: a starved node overdraws an honest member's fetch budget (open)

- **Found by** the models that develop the project, in a reproduction that normally passes.
- **How it showed.** At load averages of 220 to 340 on 32 cores, an honest block behind a fork of 5 million blocks took 53 and 80
  s, and over 60 s in three more runs. The nodes logged an overdrawn budget for fetches. At a load of about 100 it stayed below 60
  s.
- **Cause.** The budget measures elapsed time, which includes the time in which the process does not run. A long walk stores
  nothing, and so earns no refund, until it reaches the fork's start. It then gets a fifth of the loop's time.
- **Fix.** None.
- **Test.** `testdata/known-issues/starved_node_throttles_honest_fetch.py`, on a clock that jumps during the walk.
- **Failed attempts.** On paper: a price per unit of work, or the thread's CPU time, in place of the clock. A fifth of the elapsed time in such units is all that a process gets at a
  fivefold overload. An honest walk and an endless one look alike until they end, so one dishonest member could then take a starved node's whole loop.
  A refund for each byte that the walk receives fails too. Without a cap, an endless walk keeps about half of a loop for good. A cap must cover the 32 GiB that an honest past can have,
  which gives the same walk over an hour.
- **Cost.** None.
