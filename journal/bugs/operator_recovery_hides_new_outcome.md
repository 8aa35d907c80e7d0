# For a minute after a recovery, another client cannot resolve a new transaction that never arrived

- **Found by:** the final audit, in 59 of 825 lookups.
- **How it showed:** `get_outcome` answered `not_retained` instead of `aborted`.
- **Cause:** A client's id has its deadline and a nonce, but not its start. A transaction that the predecessor committed just
  before its loss, with a timeout of 60 s, has the same kind of id as a short one of a minute later.
- **Not fixed:** The successor cannot tell the two apart, and `aborted` would be wrong for the first. The client that created
  the id can, and gets the definite answer. A generation in the id would do, but it changes the ids of every released client.
- **Tests:** Script `operator_recovery_hides_new_outcome`, which is expected to fail.
