# An added site's first child for a recovered site never ran

- **Found by:** the model tester for the operator's tools.
- **How it showed:** It had no outcome anywhere.
- **Cause:** The added site numbered the handoff before it knew the generation, so the receiver took it for one to its
  predecessor.
- **Fix:** The fence that a shard learns at its first contact renumbers its pending handoffs.
- **Tests:** `state.RecoveryApplierTest.*`; script `operator_added_site_drops_child_for_recovered_site`.
- **Cost:** None.
