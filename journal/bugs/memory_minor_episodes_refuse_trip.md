# Minor episodes got a critical trip refused, or exhausted the memory

- **Found by:** a model tester, after episodes had started to count as row memory.
- **How it showed:** With rows at a tenth of their limit, 20,000 episodes of criticality 0 made an insert of criticality 14 abort, and a new relay's
  reading was rejected. 30,000 sensors with 130 episodes each made a node of 1 GiB exit.
- **Cause:** Episodes were never refused, so they took the shares of all criticalities and then the rest of the memory.
- **Fix:** Episodes have their own budget, with a share for each criticality, and no longer count as rows. A rule beyond its share is skipped, has an
  outcome with `limit_exceeded`, and stays due.
- **Rejected, by argument:** One budget for both. Whichever kind fills it first gets the other refused, because neither can be evicted. Firing without an
  episode, which would repeat the action at every sample.
- **Incomplete at first:** The budget counted only the number of episodes. The model tester of the fix made a node exit with retry plans of 30 KB, and with
  arrays that never shrank after their episodes had ended. A row is now counted by its allocations after each record that changes it, and its array shrinks at a quarter.
  An open episode can gain a plan, so its `until_committed` firings are skipped beyond the next criticality's share.
- **Regression:** Only a sample ended an episode, so those of dropped rules on silent sensors held the budget and got a trip refused indefinitely (the same tester). From the
  warning on, the leader sweeps the episodes that any next sample would end.
- **Tests:** `engine.MemoryLimitTest.MinorEpisodesAreBounded*`, `RetryPlans*` and `EpisodesOfDropped*`, `state.EpisodeCollection.FreesEnded*`; scripts `memory_minor_episodes_refuse_trip`,
  `memory_episodes_exhaust_memory`, `memory_ended_episodes_keep_memory`, `memory_dropped_rules_refuse_trip` and `memory_retry_plans_exhaust_memory`.
- **Cost:** Criticality 15 is refused too once episodes fill a quarter of the limit and 64 MiB, of which criticality 0 can take half.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
