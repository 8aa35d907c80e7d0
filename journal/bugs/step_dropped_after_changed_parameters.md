# A step was dropped after its parameters had changed

- **Found by:** a model's review of the manual.
- **How it showed:** After a restart, a step whose procedure had reordered parameters aborted with `catalog_changed`. Without the restart it ran the replaced body.
- **Cause:** Arguments are positional, so it needed the version that scheduled it, which a restarted node does not compile.
- **Fix:** A step stores a hash of each parameter's name and type, and its arguments are reordered for the latest version. A step that is dropped for any other cause,
  such as a deadline that passes in a downtime, [fails its key](signals_held_off_step_satisfies_episode.md), so its episode retries or reports it.
- **Failed attempts and rejected fixes:** A new parameter has no argument, so such a step still needs its old version. Running a step after its deadline, or after a
  restore whose source may have run it, would be a wrong action.
- **Tests:** `engine.StepSafetyTest.ArgumentsFollowTheirParametersIntoTheLatestProcedure` and `StepThatMissesItsDeadlineInADowntimeIsScheduledAgain`.
- **Cost:** The procedure's name and 5 bytes for each parameter in each step.
