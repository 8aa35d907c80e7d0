# A call that was answered `aborted` committed later

- **Found by:** the model tester for the clients.
- **How it showed:** A procedure only raised an exception. After the answer, DDL gave it a write, and a late copy of
  the call committed under the aborted id.
- **Cause:** The site did not remember the answer of a request whose program only read, because running that again
  is harmless. The program can change.
- **Fix:** The leader keeps the id of each such request until its deadline, unless the request is declared
  read-only. A copy runs only if its program still only reads, and is otherwise refused.
- **Rejected:** Remembering the whole answer: checks would fill the table of unlogged answers, which then drops
  writes.
- **Tests:** `engine.LateRequestTest.AnsweredCallDoesNotRunAReplacementThatWrites`; script
  `client_aborted_call_commits_later`.
- **Cost:** One hash table entry for each read without `is_read_only`, until its deadline; not measured.
