# Commits that a lost site never acknowledged stopped garbage collection

- **Found by:** the model that fixed `history_watermark_stall`, by reading.
- **How it showed:** 1,500 transactions committed after one of their sites had stopped. A healthy idle site then kept all 3,000 later blocks.
- **Cause:** A watermark had at most 1,024 exceptions, and its floor stopped at the next open block.
- **Fix:** For 40 ms of each second, heartbeats list up to 65,536. Receivers merge watermarks, so the shorter ones in between undo nothing.
  Which blocks are closed is unchanged: only those that home has forgotten.
- **Rejected:** Waiving a commit's acknowledgement, because a witness answers abort for a closed block. Exceptions for each receiver,
  because the witnesses need them all. Ranges of exceptions, which would change a stored format.
- **Tests:** `engine.LostSiteWatermarkTest.UnacknowledgedCommitsDoNotStopTheWatermark`; script `history_commits_stall_watermark`.
- **Cost:** In that state, blocks are collected once a second, and two heartbeats a second are longer. The floor still stops beyond 65,536 such blocks.
- **Beyond 65,536:** I could not reproduce it. In the simulator, 66,000 such calls at 2,000 a second met admission control, and only 2,521 committed.
  A second attempt with 67,000 calls on distinct rows held at most about 50,000 intents at the site before it was lost, and none of them committed.
