# Open: a handoff is reported as unknown without a fault

- **Found by:** The simulator: standard seed 95533 at f989cbd, `P2.notice_needs_fault`.
- **How it showed:** A child with a deadline of 12 ms had `outcome_unknown` on the stream of the site that fired it, 1
  ms before its home recorded the outcome.
- **Cause:** By the trace, the two sites had no session yet, so the home counted as silent.
- **Fix:** None yet.
- **Tests:** None.
- **Cost:** None.
