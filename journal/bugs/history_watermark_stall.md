# A lost site stopped the other sites' garbage collection

- **Found by:** the model tester for the commit protocol.
- **How it showed:** After 7 minutes, a healthy idle site still kept 269,961 blocks.
- **Cause:** A new home leader aborts the blocks that it inherits, and waited for the lost site to acknowledge each.
  Beyond 1,024 such blocks the watermark's floor stops.
- **Fix:** An abort needs no acknowledgement of an unreachable site. The Spin model now forgets any abort without
  acknowledgements, and its searches with watermarks still pass.
- **Tests:** `engine.LostSiteWatermarkTest.InheritedAbortsDoNotStopTheWatermark`; script `history_watermark_stall`.
- **Cost:** None. A commit still needs the acknowledgement, so the floor still stops if over 1,024 committed blocks of
  one home lack a lost site's. `history_commits_stall_watermark.md` has that fix.
