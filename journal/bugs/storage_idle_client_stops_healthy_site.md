# Open: an idle client stops a healthy site

- **Found by:** The model tester for the storage fixes.
- **How it showed:** After the whole cluster had returned to copies, a client that had been idle since before made a
  site `rolled_back` at its next restart in isolation.
- **Cause:** A regression of the fix of `storage_moved_site_serves_old_disks`. The client keeps its history mark for
  good, and the site ignores that its start from copies was confirmed.
- **Fix:** None yet. The mark could name its branch, so that one from an ancestor of the confirmed branch is ignored.
- **Tests:** The script of this name, expected to fail.
- **Cost:** None.
