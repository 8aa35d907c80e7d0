# The status misdescribed nonmembers and unreachable shards

- **Found by:** The model tester for the fixes of the connectors.
- **How it showed:** A replica that had not been added listed itself as a voter, a removed one was to be added again after its restart, and
  a node could not reach its own site.
- **Cause:** A nonmember's voters come from its cluster file, a restarted removed replica applies no entry, and the status reply names only
  sites.
- **Fix:** A nonmember lists no voters, the remedy covers both cases, and the line names "another shard of its own site". `firmdb replica`
  names the shard in its result.
- **Tests:** Two cases of `launcher.ClusterHealthTest`, and the script.
- **Cost:** None.
