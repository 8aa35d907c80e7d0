# A client that was cut from its leader alone had no service

- **Found by:** the model tester for histories. The simulator had shown the same with `nearest_sites` and a stopped home replica.
- **How it showed:** Calls in flight ended as `outcome_unknown`, and all later ones failed until the repair, although the client reached
  both followers.
- **Cause:** Nothing relayed a client's messages.
- **Fix:** A follower forwards them, with the login that it has accepted, and the leader treats that as one more connection. The client
  takes this route when the leader is silent, or answers no Hello. A short deadline passes before that, so an overdue request is also sent
  through a follower as a lookup, which the leader ignores while the transaction is open: it would redirect the answer.
- **Failed attempts:** A handover was rejected, because one client's bad link could move the leader for all.
  At first only the link to the follower limited a forwarded stream. Over a client link of 4 Mbit/s it flooded the follower's queue, and critical calls
  failed. Each forwarded request now reports the room on that link.
- **Tests:** `engine.NarrowClientLinkTest.Forwarded*`, `engine.CutLeaderTest`, `engine.CutSpreadLeaderTest.SiteCommitsWithout*`; script `history_client_cut_from_leader`.
- **Cost:** One more message for each overdue resend while the leader is silent. A forwarded stream has at most 576 KiB for each request or Hello. Where the detour takes over 10 ms, a deadline that passes before the cut is detected still gives `outcome_unknown`:
  no answer could arrive within the 20 ms.
