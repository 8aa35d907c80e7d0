# A rule without a condition misjudges an episode's end while a child keeps failing

- **Found by:** the model tester for rules. It is still open.
- **How it showed:** With two stages that each test a load band, the first acts twice while the second one's site is lost. With a child that clears an alarm at a lost site, the rule misses each later overload.
- **Cause:** The engine cannot know whether the failed child would have written.
- **Fix:** None is possible at run time. Take the program of this script, and that of `rules_lost_site_keeps_episode_open`. Both always trigger two children, the second fails from the start, and the first writes, finds nothing, and would write again. The first program requires no second action, and the other requires one. They can have the same code and the same rows at every reachable site, and differ only in a limit that is stored at the lost site. So any decision is wrong for one of them. The alarm and `rules_failed_probe_of_other_stage_repeats_action` are such a pair too. DDL and `firmdb_rule_warnings` now warn of a rule with several children and neither a condition nor a hold-off. Each miss through a failed probe is reported, now also if the rule's arguments fail, and so is the failed stage before a second action. A probe that a storm sheds before it starts is only counted, in `firmdb_skipped_firings_total`, since a report would add to that storm.
- **Rejected:** Three attempts to refute the argument failed. The sample values do not help, because a band can lie on either side of the normal load. The last rows that were read from the lost site do not help, because it may never have been read. An analysis of the child's code does not help, because the code is equal. Rejecting the shape breaks working programs.
- **Tests:** `engine.LastingOverloadTest.RuleThatInfersTheEnd*`, `engine.Homes/ProbeRetryTest.EachOverloadThatAFailedProbeHidesIsReported`; script `rules_banded_stages_repeat_action`, which is expected to fail.
- **Cost:** None.
