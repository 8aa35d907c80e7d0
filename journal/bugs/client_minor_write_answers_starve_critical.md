# Answers of minor writes delayed critical answers

- **Found by:** The model tester for the core.
- **How it showed:** On a 20 Mbit/s link, 16 threads of criticality-0 writes with 50 KB answers made 30 of 30 critical
  trips end as `outcome_unknown`.
- **Cause:** An earlier fix sent a write's answer of up to 64 KiB above every criticality, with no bound on the total.
- **Fix:** Every answer over 4 KiB travels at its criticality. That of a write still precedes the reads of its class.
- **Tests:** `NarrowClientLinkTest.AnswersOfMinorWritesDoNotDelayCriticalOnes`; the script of this name.
- **After an independent test:** that made a 10 KB answer wait behind a more critical result of 2 MB. Answers of writes keep the top
  priority again while the unacknowledged ones take at most 32 KiB and 20 ms of the link (`AnswerOfACommitOvertakesAMoreCriticalResult`,
  `ManyMediumAnswersOfMinorWritesDoNotDelayCriticalOnes`; script `client_critical_result_hides_commit`).
- **Cost:** Beyond that, a minor write's answer can wait behind more critical results, and then end as `outcome_unknown`.
- **Larger answers:** See [the next fix](client_critical_result_hides_larger_commit.md).
