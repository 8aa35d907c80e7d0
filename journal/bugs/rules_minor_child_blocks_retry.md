# A minor child that waited for a lock delayed the retry of its critical sibling

- **Found by:** the model tester for the core.
- **How it showed:** A failed trip was retried 4.7 s late, after the deadline of a counter update of criticality 0.
- **Cause:** An episode fires again only when all its members have outcomes, and nothing raised their criticality.
- **Fix:** When a child fails, the running members of its family inherit its criticality, at the sensor's site or at the root's other home.
- **Rejected:** Retrying beside the running siblings. The retry would wait for them anyway, as a later firing of the sensor.
- **Tests:** `engine.*BlockedSiblingTest`; script `rules_minor_child_blocks_retry`.
- **Cost:** Such a sibling can preempt work that is more critical than it was declared.
