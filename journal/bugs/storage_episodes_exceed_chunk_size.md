# A sensor's episodes made a checkpoint chunk too large to send

- **Found by:** the model tester for storage.
- **How it showed:** A follower on an empty disk stayed `recovering`. One chunk had 4.8 MB, and the transport drops messages of over 4 MiB.
- **Cause:** A chunk ended only between items, and a sensor's episodes are one item.
- **Fix:** From cluster version 8, any sequence of items of over 1 MiB is split into fragments of 512 KiB. That covers every kind of item.
- **Rejected:** One item for each episode would leave the next large item to be found, as this one was after [the first](storage_oversized_chunk.md).
- **Tests:** `state.SnapshotChunkSize.LongItemIsSplitFromVersion8On`; script `storage_episodes_exceed_chunk_size`.
- **Cost:** A new snapshot item. Until finalization the limit remains, because the earlier release must read the checkpoint.
