# A probe of a running key ended its episode

- **Found by:** the model tester for rules.
- **How it showed:** A site whose replies were lost for 1 s shed twice in one overload.
- **Cause:** The failure of a probe's child was ignored if its key was running when the probe started, although that key then became `unknown`.
- **Fix:** `judge_probe` uses the keys' states when the probe has ended. While a firing is running, the verdict waits for it, and no other firing starts. A reset is skipped while a late result is appended but unapplied, since it would forget that write.
- **Rejected:** A reset while a retry is running would report its keys as abandoned, and needs a new record to be safe against a write that precedes it. Waiting changes no format.
- **Tests:** `engine.LastingOverloadTest.ProbeOfARunningKeyEndsNoEpisode`; script `rules_probe_of_running_key_repeats_action`.
- **Cost:** An episode with a failing key ends only when its running retry has ended.
