# An upgrade relabeled directories that it could not use

- **Found by:** the model testers for storage and for the operator's tools.
- **How it showed:** After an upgrade, a stored definition did not compile or a record was unknown. The site answered
  nothing, and the old build refused its files.
- **Cause:** The format version was raised when the directory was opened. Also, directories that began in format 1 keep
  two kinds of record and one snapshot item that the migration lacked.
- **Fix:** Before it changes a file, a node replays an older directory into a temporary state and compiles its catalog.
  On a failure it exits and names the cause. The missing records are translated.
- **Tests:** `upgrade.old_directories`; scripts `operator_upgrade_uncompilable_catalog`,
  `storage_upgrade_catalog_error`, `operator_upgrade_after_earlier_upgrade`. No archive has a refusal record of format
  1, so its translation is untested.
- **Cost:** The first start after an upgrade loads the data twice. Each node decides alone, so one that lacks the
  failing definition is still upgraded.
