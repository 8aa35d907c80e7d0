# A restore slowed every timer event

- **Found by:** The model tester for the operator's tools.
- **How it showed:** With 1,000 timer rules for each of 12 sites, each timer event took about 18 ms more CPU time after a restore.
- **Cause:** Each site logged an episode of every timer rule, also of those that name another site, and kept it.
- **Fix:** It logs only the rules that the rule index selects for its site.
- **Tests:** `LostHistoryTest.RestoreLogsNoEpisodeOfAnotherSitesTimer`; the script of this name.
- **Cost:** None. A rule whose condition the index cannot use still gets an episode at every site.
