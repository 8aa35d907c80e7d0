# A child or a probe acted on the wrong site

- **Found by:** the model tester for rules.
- **How it showed:** An action for site 16 opened the breaker of site 1, by `current_site()`. A rule without a condition shed ten times in one overload.
- **Cause:** A child stayed at its parent's home if its site had never answered, and `current_site()` was the home in every fallback. A probe's children
  defaulted to the sensor's site. A firing with invalid arguments lost its `site`, and so did its contingency.
- **Fix:** A first contact is handed over. A firing that runs elsewhere keeps the requested site, as `current_site()` and as the default of its children.
- **Tests:** `engine.ChildSiteTest`, `engine.FirstContactTest`, `engine.RuleErrorTest.ContingencyOfAnInvalid*`; scripts `rules_child_runs_at_wrong_site`, `rules_probe_runs_at_wrong_site`.
- **Cost:** A child whose first contact is a dead site gets its outcome only when that site returns. A child that runs elsewhere uses no write template.
