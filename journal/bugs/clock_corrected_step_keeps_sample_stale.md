# A sample stays stale after a corrected forward clock step (open)

- **Found by:** a model's review of the manual.
- **How it showed:** A sample of a few seconds failed its readers with `stale_reading` after a step of 5 minutes and its correction, although it was published again.
- **Cause:** A reading ages in steady time, which counts a forward step and ignores its correction. The copy has the stored sample's timestamp, so it is a duplicate.
- **Rejected, without building it:** Storing the copy with a later steady time. Episodes identify a sample by that time, so a rule with a repeat interval, or one whose episode a probe
  has ended, would act on the same sample again. A reported abort is safer than a second action. A fix needs the sum of the forward steps in each stored reading, which changes its format.
- **Tests:** script `clock_corrected_step_keeps_sample_stale`, an expected failure.
