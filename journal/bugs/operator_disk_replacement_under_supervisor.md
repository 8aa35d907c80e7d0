# A running node did not notice that its files were deleted

- **Found by:** the model tester for the operator's tools.
- **How it showed:** The supervisor restarted each stopped node before its directory was emptied. All three wrote to
  deleted segments, and the site was empty after the next restart.
- **Cause:** Writes to an open file succeed after it is deleted.
- **Fix:** The store's background thread checks every 200 ms that the directory and its files still exist, and fails
  otherwise. The node exits, and its next start copies the data from its peers.
- **Rejected or failed:** A check at each write could block the event loop on a network file system.
- **Tests:** `storage.DamagedDirectoryTest.StoreFailsIfAFileIsDeletedWhileItIsOpen`; script
  `operator_disk_replacement_under_supervisor`.
- **Cost:** One `stat` for each file, five times a second.
