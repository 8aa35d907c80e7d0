# A check at another site lost its predicted children

- **Found by:** The model tester for the core.
- **How it showed:** With 40 ms round trips and a 200 ms deadline, all 20 trips of a rule with `site => 1` were
  refused. The release committed them.
- **Cause:** An earlier fix names the requested site in the options of every remote firing. Any option turned off
  predictions and write templates.
- **Fix:** Options that only name the site at which the firing runs turn off neither.
- **Tests:** `PredictionTest.CheckAtAnotherSiteIsPredictedToo`; the script of this name.
- **Cost:** None.
