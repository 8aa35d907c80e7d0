# A delayed step acted on the wrong row after its procedure was replaced

- **Found by:** the independent test of signals.
- **How it showed:** While `act(15, 20.0)` waited, a script changed the parameters from `(i integer, v float8)` to `(v float8, i integer)`. The step committed a write to row 20.
- **Cause:** A step adopts the latest catalog version, and its stored arguments are positional.
- **Fix:** A step stores a hash of the parameters' names and types, for its procedure and its contingency. If either differs, it keeps the version that scheduled it, as any other firing does.
  Aborting it instead would lose a step to a renamed parameter. Comparing the two versions instead fails once a node no longer has the older one.
- **Test:** `engine.DelayedStepTest.KeepsItsProceduresIfTheirParametersChange`.
- **Limit:** If the node no longer has that version, the step aborts with `catalog_changed`.
