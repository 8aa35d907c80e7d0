# A key that was unknown since a normal load stopped its rule

- **Found by:** the model tester for the leads.
- **How it showed:** The contingency never ran during the outage of a site, and no child with a new key started.
- **Cause:** An unknown key counts as a possible write, which fixes the keys and removes the contingency.
- **Fix:** In a rule without a condition or hold-off, the leader remembers which keys found nothing to do at their previous run. If only such keys are unknown and nothing has written, it logs a reset. They still do not start again, but block nothing else.
- **Rejected:** Ignoring every unknown key opens a second feeder whenever the first one's reply is lost: `UnknownKeyTest.NoOtherKeyStartsWhileItMayHaveWritten`. That case stays, because a write and a failure at the lost site give the same history. A failover between the key's last two runs also loses the evidence.
- **Tests:** `engine.Actions/IdleKeyTest.*`; script `rules_old_unknown_key_removes_contingency`.
- **Cost:** If an idle key writes for the very sample at which its site is lost, the contingency or another key can act too. Each firing of such a rule with children updates one map entry.
