# A hold-off ended early for a site whose clock was ahead

- **Found by:** the model tester for the docs.
- **How it showed:** In simulation, a site that had stepped forward by 900 ms acted 400 ms into another site's hold-off of 1 s.
- **Cause:** The rule's site compared only its own event time with the hold-off's end. Sites tolerate an offset of up to 2 s.
- **Fix:** The hold-off must also have ended by the time in the storing site's read reply, plus 4 x `max_clock_error`.
- **Still open:** A forward step while all replicas of the storing site are down cannot be told there from a longer downtime.
- **Tests:** `engine.HoldOffSkewTest`.
- **Cost:** While the storing site's clock is behind, a hold-off lasts longer by that offset.
