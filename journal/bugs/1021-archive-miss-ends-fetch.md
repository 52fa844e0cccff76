# 1021: archived forks delay a catch-up beyond 10 s (open)

- **Found by** 1,500 new seeds of `TestSeedsWithArchives`, in seed 9301412. A model that tested bug 1001 had predicted it.
- **How it shows.** Ten seconds after the faults, one node still lacks honest blocks. Its log has "a pack does not close ... the data is still being read" for one fork after another.
- **Cause,** by that log. A pack whose check needs an archived block that is not in the cache ends its fetch. The next fetch starts after a delay of up to 3.2 s, and meets the next fork.
- **A fix** would keep the pack until the read returns, as the gate does for a live range.
- **Test.** `archived_forks_delay_catch_up.py` is expected to fail. It runs that seed, so an unrelated change can make it pass.
