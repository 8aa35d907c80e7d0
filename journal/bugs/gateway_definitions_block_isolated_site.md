# One session's DDL stopped an isolated site for its whole role

- **Found by:** the model tester for SQL and the clients
- **How it showed:** After `CREATE ROLE` from a session whose home was cut from site 0, every session of that role
  there failed until the repair, also on readings and `disarm_rule`.
- **Cause:** The client required the new catalog version in all later requests, and sessions share a client.
- **Fix:** It requires the version only once home has confirmed it. Otherwise the DDL warns that home uses an earlier
  one.
- **Tests:** `LateReplyTest.DefinitionsThatHomeHasNotConfirmedAreNotRequired`; script
  `gateway_definitions_block_isolated_site`.
- **Cost:** If home needs over 5 s to compile a script, the next statement sees the earlier catalog instead of
  waiting.
