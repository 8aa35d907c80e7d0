# A `once` rule lost its only firing to a short fault

- **Found by:** the model tester for the leads.
- **How it showed:** A trip that was refused during a pause of 1 s never ran.
- **Cause:** Only a restart kept such a rule due.
- **Fix:** A failure through overload, a conflict, supersession, a missed deadline, a leader change or a lost site gives the root a due mark. If nothing may have written, a newer sample fires again. A remote home sends the reason with its result. This needs cluster version 8. The simulator's `P4.repeat_once` allows exactly that case.
- **Rejected:** Firing the same sample again, as after a restart, would loop under overload. An unknown result is never repeated. At first an expiry rule that always missed its deadline fired at each recurrence, and the simulator never became quiet (`retries`, seeds 75 and 150). Exempting rules with a deadline warning fixed only the first seed, and doubling the interval only moved the late firings into the final checks. An expiry now repeats for at most 8 x `valid_for`.
- **Tests:** `engine.Actions/OnceRuleTest.*`; script `rules_once_firing_lost_to_pause`.
- **Cost:** A `once` rule that keeps failing for such a reason fires at each sample, one firing at a time.
