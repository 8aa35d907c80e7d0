# A distant step refused a local trip

- **Found by:** The model tester for the core.
- **How it showed:** A local trip with a deadline of 80 ms scheduled a step 2 s later at a site 100 ms away. All 39 firings were refused.
- **Cause:** The parent reserved each child's handoff, and the failover of its site, before the parent's own deadline.
- **Fix:** A child's outcome is due after its own deadline. The time by which that follows the parent's is subtracted from the handoff, and if it covers a
  failover at the child's site, that is not reserved either.
- **Tests:** `ChildTimingTest`, at three round trips, two deadlines and three options, and the script with and without `extension`.
- **Cost:** None.
