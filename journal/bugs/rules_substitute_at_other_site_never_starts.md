# A substitute at another site never started

- **Found by:** the model tester for the leads.
- **How it showed:** A check selected a third feeder as rank 2, which did not start.
- **Cause:** A key includes its `site`.
- **Fix:** If the episode and the retry each have exactly one call of a procedure with an explicit key, the call gets that key whatever its site.
- **Rejected:** Removing the site from the key would merge calls that differ only in it, which programs use.
- **Tests:** `engine.LastingOverloadTest.SubstituteAtAnotherSite*`; script `rules_substitute_at_other_site_never_starts`.
- **Cost:** A failure of the substitute is listed with the first site.
