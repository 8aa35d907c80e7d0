# An independent test of site recovery

- **Found by:** a model that ran `firmdb site recover` on real processes, and compared what clients got with the manual.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| While a lost site's new nodes waited for the command, `get_outcome` reported `aborted` with `no_effect` for acknowledged commits. A retry would have repeated their writes at the other sites. | Only the last step of a recovery marks the site as restored. Before it, only the client that had created an id knew of the loss. | A site without definitions answers `not_retained`, except to that client. | `SiteRecoveryTest.EmptySiteDoesNotDenyACommitOfItsPredecessor` |
| `--from replica` failed an assertion on a directory of a later cluster version. | The reader checked the data format, but not the accepted version. | It makes the same check as a node. | `FormatVersionTest.ReaderRefusesALaterClusterVersion` |
| Old nodes keep serving if the site is recovered at new addresses. | The transport refuses a node at an unlisted address, so no message with the fence reaches it. | [The refusal carries the generation](operator_recovery_leaves_old_address_serving.md). | `operator_recovery_leaves_old_address_serving.py` |
| An empty site 0 accepts definitions before its recovery, and then reports `no_effect` again. | It serves although its neighbors know another incarnation of it. | [It refuses clients](operator_empty_site_serves_before_recovery.md). | `operator_empty_site_serves_before_recovery.py` |
| The report counts a guard as a write. | `BlockRecord::participants` does not distinguish them. | Open. It needs a second mask there and in `Prepare`. | `operator_recovery_lists_guard_as_write.py` |
