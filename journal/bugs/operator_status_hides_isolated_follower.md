# A leader that was cut from the other sites kept leading

- **Found by:** the model tester for operators.
- **How it showed:** Status was healthy while both followers were cut from the other sites. After a planned restart of the leader, the site
  committed nothing with them.
- **Cause:** Only a leader reported its links, and with `same_site` no cut caused a handover.
- **Fix:** A follower warns of each neighbor that it has not heard for 3.5 s. A leader that cannot reach a neighbor asks the followers at
  its location. It hands over to one that has heard that neighbor since, and all others, in replies that span 300 ms. If only its own
  messages are lost, no follower can show better links, so a leader that no neighbor hears tries one, at most every 5 minutes.
- **Failed attempts:** The first version handed over without a cut: to a former leader, which had heard a failed neighbor later than its successor, and
  while a neighbor was unreachable because the clocks differed.
- **Tests:** `engine.CutLeaderTest.Leader*` and `FollowerReports*`; script `operator_status_hides_isolated_follower`.
- **Cost:** Up to one useless handover for each replica in 5 minutes while no other site accepts this one's messages.
