# A failover after queueing or under load lost a round trip

- **Found by:** simulator seeds with dense traffic. The manual listed it as two timing assumptions.
- **How it showed:** One pause of a leader left a lock 3 ms late, or an answer unknown.
- **Cause:** Decisions are copied to the receiver's followers only within a budget, which is 8 in 20 ms on a path with queueing. The next leader had to ask for the rest.
- **Fix:** The router already kept those messages to relay them once the link is silent. It now also copies them to the followers then.
- **Tests:** `FaultSweepTest`: `HomeFailsOverBehindAQueue`, `ParticipantFailsOverBehindAQueue`.
- **Cost:** Up to four times the redundancy budget of further copies in 20 ms, toward a silent site.
- **Not fixed:** A leader that is cut only from its replicas is not silent. With the budget exhausted, its successor still needs that round trip.
