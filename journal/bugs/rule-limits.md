# Reports about rules that have no fix

- **Found by:** the model tester for the docs.

| Report | Why it stays |
|---|---|
| A condition that fails runs no contingency | The condition is not known to hold. `volts / amperes < 10` fails on every open line, so the contingency would be a false trip. |
| An invalid `hold_off_group` or `hold_off_site` runs no contingency | The firing cannot tell which others have acted, so each sensor of a corridor would shed. The aborted firing has the error. |
| A failed child is not retried if its parent wrote under data format 2 or 3 | That data has neither the parent's id nor its former rows, nor whether the action or its contingency wrote. A child would commit without a committed parent. The next episode acts. For a check with another home, it has only one result for all children. The script `rules_upgrade_drops_failed_child` shows it. |
| A burst fired no rule during a forward step of 8 hours | Its samples had expired by the site's clocks, and the reply counted them as ignored. The audit takes any timely reply for an acknowledgement. `engine.*SteppedBurstTest` steps the clocks at 8 times in a burst: it fired whenever it was accepted. |
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
