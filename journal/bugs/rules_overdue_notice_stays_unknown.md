# A firing had two rows in `firmdb_transactions`

- **Found by:** The model tester for the core.
- **How it showed:** After a repair, a scan had `outcome_unknown` from the site that fired a child, and `committed`
  from its home.
- **Cause:** The scan listed the notice of an unconfirmed handoff, which nothing replaces.
- **Fix:** A site lists only the transactions that it is home to. The notice stays on its outcome stream.
- **Tests:** `UnexpectedChildTest.NoticeIsNoSecondRowOfTheTransactionTable`; the script of this name.
- **Cost:** None.
