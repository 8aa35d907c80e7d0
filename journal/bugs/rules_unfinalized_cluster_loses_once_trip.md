# A protected check refused a `once` trip before finalization

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** In a cluster of version 7, the second overload's only firing was refused behind a hanging check. Under version 8 the trip was 1 s late, so a shorter overload got none.
- **Cause:** One supersession by any rule protected the check's replacement from all equally critical rules, and only version 8 repeats a refused `once` firing.
- **Fix:** A replacement is protected only from a rule that has superseded two of its attempts. Before version 8, no protection holds against a `once` firing.
- **Tests:** `engine.BreakerTest.HangingCheck*`. The tester's script needs a build of the previous release, so it was run by hand and is not in tests/repro.
- **Cost:** Beside a noisy alarm, a trip without a condition loses two attempts instead of one. Behind a hanging check, a rule's third trip in quick succession can still be 1 s late.
