# Fences made timestamps gain seconds on real time

- **Found by:** the model tester for the second fence fix. It was a regression of [that fix](rules_fenced_intent_blocks_trip.md).
- **How it showed:** Without a fault, timestamps gained 41 s in 8 s. Reads missed changes that their client's subscription had delivered, and scans failed with "timestamp is in the future".
- **Cause:** A fence advanced the clock to 200 ms above a proposal, which already led after an earlier fence. Other sites accept a client's timestamp only up to 204 ms above their site time.
- **Fix:** The home puts an absolute bound in the prepare: its site time + 150 ms. An attempt below criticality 15 that has time for a validation gets none, and is validated instead.
- **Invariant:** A fence advances a clock to a proposal of that site, which changes nothing, or to at most 150 ms above a home's site time. Neither depends on an earlier fence.
- **Tests:** `engine.FenceTest.ClockLeadDoesNotAccumulate` and `MinorFiringWithSpareTimeDoesNotAdvanceTheClock`; script `rules_fences_accumulate_clock_lead`.
- **Cost:** Such an attempt of a firing that has left its sensor's site takes one more round trip if it writes at several sites, or commits above its proposal to follow its parent.
