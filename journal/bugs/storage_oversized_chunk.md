# A checkpoint chunk over 4 MiB kept every replica from catching up

- **Found by:** the model testers for storage and the clients.
- **How it showed:** After 235,000 commits with one deadline, a follower with an empty disk stayed `recovering`.
- **Cause:** All tombstones of a 16 ms bucket were one snapshot item, and a chunk is one message. The votes of one
  block were one item too, and a slot that waits is in two votes of up to 2 MiB each.
- **Fix:** An item has at most 2,048 tombstones, or one vote.
- **Tests:** `state.SnapshotChunkSize.*`; scripts `storage_oversized_chunk`, `client_shared_deadline_blocks_catch_up`.
- **Cost:** None. A checkpoint of an earlier release keeps its chunks until the next one replaces it. A bucket's ids
  are still sorted in one step.
