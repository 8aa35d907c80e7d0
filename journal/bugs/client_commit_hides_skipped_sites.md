# A commit hid its skipped sites

- **Found by:** the model tester for SQL and the clients
- **How it showed:** `disarm_rule` in a Python transaction gave no sign that a cut-off site stayed armed. The
  gateway's `COMMIT` and `COPY` did not name the sites that a deferred check had skipped.
- **Cause:** Those three discarded the commit's result.
- **Fix:** Python sets `Transaction.skipped_sites`. The gateway warns of the sites that no statement has reported.
- **Rejected:** A Python warning: under `-W error` it would make a commit look like a failure.
- **Tests:** `interfaces.commit_report`; script `client_commit_hides_skipped_sites`. The tester's script expected
  `commit()` to return the sites; the copy reads the attribute, which a `with` block needs.
- **Cost:** None.
