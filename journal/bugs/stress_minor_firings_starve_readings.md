# A storm of criticality-0 firings starved the readings

- **Found by:** the model tester for stress.
- **How it showed:** 3,300 sensors at 5 Hz exceeded the thresholds of 30 rules of criticality 0. The site accepted 3% of the
  readings and committed 0 of 15 criticality-15 trips of another sensor.
- **Cause:** A firing is built, logged and ordered before admission can refuse it, so 495,000 firings a second cost more than the
  thread has even if all are refused. A poll's budget counted only the readings' bytes, so one poll made 15,000 firings and outlasted
  the election timeout. The same held for simultaneous expiries, and for the episodes that a new leader rechecks.
- **Fix:** Firings and probes count against each of those three budgets, at twice the poll's limit of tasks. With an equal limit, a
  site could serve every firing and still fall behind on readings, and nothing would be shed. While readings have waited for 5 ms and
  a criticality is being refused, `FiringLimiter` skips its repeats and probes, and all but the most critical new episode of each
  sample. A skipped rule's episode is unchanged, so a later sample fires it. A reading therefore costs a bounded number of
  refusals. The script now has 100% of the readings and 70 of 70 trips.
- **Rejected, by argument:**
  - Skipping only repeats. The first 99,000 firings still delay the readings by over a second, and flapping sensors for good.
  - Skipping whatever is below the admission level. A short burst raises that level too, and its held firings would have run.
  - Skipping every new episode. A sample that fires one rule would then have no outcome.
  - Letting critical samples overtake the backlog. The minor tables' readings, which critical checks read, would still starve.
- **Wrong guess:** A fixed limit of 128 firings a poll is enough. Simulated CPUs that were 20 times slower still changed leaders, so the
  limit follows the measured poll time. Those changes were probably handovers, because a simulated node cannot tell its own work from a stall.
- **Regression:** The first version also skipped rules that had no part in the storm, and firings for an idle site. The model tester of
  the fix lost 24 of 25 transient trips that way (`stress_storm_drops_once_firing`). Each rule now has an allowance of 8 firings in 100 ms.
- **Second regression:** Only a refusal started the skipping. Firings that run at another site, fail or are overdue meet no admission, so under
  the new budget they starved the readings (`stress_unrefused_firings_starve_readings`, by the same tester). The readings' own delay now starts it too, lowest
  criticality first. A first limit of 100 ms for the top class made a site's first trip miss its deadline in the simulator, because the storm is the top class until then.
- **Third regression:** With fewer firings in a poll, minor tasks ran between the polls of a burst, and a trip behind 10,000 firings started after
  39 to 57 ms instead of 12 to 17 (`stress_minor_burst_delays_trip`, by the same tester). While readings wait, the limit of tasks now shrinks as their share does.
  The medians of two runs were 17 and 19 ms, against 12 ms before the first fix. No test in `make test` shows this one.
- **Tests:** `engine.FiringStormTest.*`; scripts `stress_minor_firings_starve_readings` and `rules_short_expiry_repeat_causes_elections`,
  by the model tester for the clients, in which recurring expiry events caused elections. `PublishStopsWhenItsFiringsFillTheLog` needs larger
  firings now, because one poll no longer makes enough of them to fill the log.
- **Cost:** A skipped firing runs no contingency.
- **Later:** This fix failed on a node that lacks CPU time (`stress_storm_starves_slow_node.md`), and left skipped firings without an
  outcome (`stress_storm_skips_transient_firings.md`).
