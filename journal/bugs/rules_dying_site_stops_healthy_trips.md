# A site that died under normal flow stopped a rule's trips at the healthy sites

- **Found by:** the model tester for SQL, rules and clients.
- **How it showed:** A rule handed a check to each of two sites at every sample. After one was killed, the other shed in 0 of 3 overloads. Likewise, a
  failing child kept an episode open if the child that had written was its root's only one.
- **Cause:** A child with an unknown result satisfied its episode, and its probe needed the dead site, so the episode never ended. A sole child had no plan,
  so a probe took every child for it.
- **Fix:** Every root that triggers stores a plan, except a sole action that a hold-off covers. With a plan, only a known write satisfies an episode. The root runs again, and the
  unknown child fails without running, which records the plan and its need for a retry. A probe that fails only for such a child resets the episode's other
  results instead of ending it. A root with another home reports the results of its other children.
- **Rejected:** Ending the episode. The next one would fire the unknown child, which may have acted on an overload that still lasts.
- **Tests:** `engine.*UnknownChildTest`, `engine.CommandTest.FailureOfAnotherChild*`; scripts `rules_dying_site_stops_healthy_trips`, `rules_sole_child_keeps_episode_open`.
- **Cost:** A plan of about 20 bytes, and 5 for each argument, with a sole child. One aborted outcome for each sample that triggers the unknown child.
