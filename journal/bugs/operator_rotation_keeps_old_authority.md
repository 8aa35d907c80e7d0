# An interrupted rotation kept the leaked authority

- **Found by:** the model tester for the operator's tools.
- **How it showed:** `rotate` was killed between its two renames. `renew` and `retire` then succeeded, and removed the
  new authority.
- **Cause:** Every command accepted a `ca.key` of either authority.
- **Fix:** If the key is that of the older authority, `rotate` starts again and the other commands fail.
  `replace_file` also syncs the directory now, so a power loss cannot reorder the renames.
- **Tests:** `net.SecurityTest.InterruptedRotationMustBeRepeated`; script `operator_rotation_keeps_old_authority`.
- **Cost:** One more sync for each such file.
