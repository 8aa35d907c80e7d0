# An older reclosure committed after a checked trip

- **Found by:** the model tester for rules.
- **How it showed:** The breaker ended closed in a lasting overload.
- **Cause:** A firing of a rule without a condition is a repeat, which superseded nothing equally critical. It still overtook an unreachable or overdue firing, without a fence.
- **Fix:** A repeat of an unsatisfied episode fences such a firing, unless a probe shows that it would write nothing. It then ends as `not_needed`. Against an overdue firing it always raises the fence.
- **Rejected:** Letting every repeat supersede lets an idle check abort a trip whose condition held for one sample.
- **Tests:** `engine.Trips/UnreachableReclosureTest.*`; script `rules_old_reset_overwrites_checked_trip`.
- **Cost:** A check behind an unreachable firing runs twice. An idle check fences an equally critical firing that is past its deadline.
