# Open: a handoff is reported as unknown without a fault

- **Found by:** The simulator: standard seed 95533 at f989cbd, `P2.notice_needs_fault`.
- **How it showed:** A child with a deadline of 12 ms had `outcome_unknown` on the stream of the site that fired it, 1
  ms before its home recorded the outcome.
- **Cause:** The two sites had no session. The handshake ended 24 ms after the event and the first reply came after 30 ms, but the notice is logged 10 ms after the deadline.
- **Why it stays:** Until that reply, the source cannot distinguish this run from one in which the home is cut off, where the time limit requires the notice. The notice claims nothing, and the outcome follows.
- **Rejected:** Waiting for the handshake makes the notice late when the home is cut off. Running such a child at its parent's home needs the same handshake
  for its writes and a further round trip, so it would lose trips that a relayed handoff commits.
- **Tests:** `engine.HandoffNoticeTest`, whose disabled case the script `rules_first_contact_reports_unknown` runs as an expected failure.
- **Cost:** None.
- **Narrowed:** In seed 2 of the membership variant, the handoff arrived through a relay and its reply waited for the handshake. A reply to a shard that is known only through relays is now relayed too. A handoff that needs the handshake itself still gets the notice.
