# A forward clock step during a reboot ends a hold-off (open)

- **Found by:** a model's review of the manual.
- **How it showed:** The only site returned from a reboot with its clock an hour ahead, and a rule acted seconds into a hold-off of 30 minutes. A delayed step is early likewise.
- **Why no fix exists:** A downtime of D with a step of S gives every node the same input as a downtime of D + S, in which the rule must act: see the [clock limits](clock_limits.md).
  The monotonic clock, which shows the step after a mere restart, starts anew at a reboot.
- **Rejected:** Not counting a downtime, which would block a rule after each power loss.
- **Tests:** script `clock_step_at_reboot_ends_hold_off`, an expected failure.
