# Retry plans in flight overran the episodes' budget

**Fixed for actions at their sensor's site, and open for those at another.**

- **Found by:** the model tester for the core. The refusal is a regression of [counting the plans](memory_minor_episodes_refuse_trip.md); before that, they could exhaust the memory.
- **How it showed:** 1,000 simultaneous firings of criticality 0, each with a child's argument of 100 KB, left 126 MB of episodes in a budget of 64 MiB. A trip of criticality 15 was refused at every sample.
- **Cause:** The budget was checked when a firing was made, but its plan was stored when it committed.
- **Fix:** A root reserves its plan before it proposes commit, and until its outcome is applied. It aborts with `limit_exceeded` if the stored and reserved bytes
  would exceed the next criticality's share. So no criticality takes the share of the second above it.
- **Open:** A root with another `site` commits there, and its sensor's site must then store the plan that returns. Dropping that plan would lose the retries of failed children,
  and reserving the largest possible one, 2 MiB, would allow only 17 such firings at a time. I built neither.
- **Limit, by reading:** A new leader does not count the plans of the attempts that it inherits.
- **Tests:** `engine.MemoryLimitTest.RetryPlansOfSimultaneousFirings*`; scripts `memory_minor_plans_refuse_trip` and, as an expected failure, `memory_remote_plans_refuse_trip`.
- **Cost:** Near the budget, a firing can abort after it has run. It stays due.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
