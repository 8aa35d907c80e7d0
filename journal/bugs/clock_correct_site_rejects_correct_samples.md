# One neighbor's clock outvoted a correct site

- **Found by:** The model tester for the clock fixes.
- **How it showed:** With the clocks of a publisher and of the only heard neighbor ahead, a site rejected 20 of 20
  correct samples. A single neighbor whose clock was behind prolonged a restarted site's hold-off.
- **Cause:** An earlier fix took the median of one report for most neighbors.
- **Fix:** With fewer than two reports, the site's own clock is a witness too. That left [one case](clock_corrected_site_rejects_samples.md).
- **Tests:** `WrongClockTest.OneNeighborAndThePublisherDoNotOutvoteASite`; the script of this name, and
  `clock_late_neighbor_prolongs_hold_off`.
- **Cost:** A site of a pair does not learn of a step during its downtime.
