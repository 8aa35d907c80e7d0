# `disarm_rule` succeeded while reachable sites still fired

- **Found by:** the model tester for the docs, which described it as a limit.
- **How it showed:** Right after the answer, another site still fired the rule, and nothing named a site that was cut off. With a user's
  procedure named `disarm_rule`, the call succeeded and disarmed nothing.
- **Cause:** The answer waited only for the home's log. An unqualified name meant the user's procedure.
- **Fix:** The home sends the change to every site, and holds the answer until each has applied it or is unreachable, at most until the
  deadline. The answer names the others in `skipped_sites` and in its message. Every replica remembers which transactions changed rules,
  so a new leader asks again before it repeats an answer. An unqualified call of a hidden built-in is an error. In a procedure
  it fails only when it runs, so that older catalogs and backups still compile.
- **Not chosen:** Reserving the names would make a backup with such a procedure impossible to restore.
- **Tests:** `engine.ArmingConfirmationTest`. `ArmingWithLossTest.DispatcherDisarmsAndArmsEverySite` required an answer within 5 ms with
  a site down. It now requires one by the deadline that names that site, and no firing from the answer on.
- **Cost:** The answer takes a round trip to the farthest site and a log write there, or the time to notice a lost site. It makes every
  site a contact of the home. One more message type.
