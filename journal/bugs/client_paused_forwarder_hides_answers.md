# A paused follower hid the answers that it forwarded

- **Found by:** the model tester for links.
- **How it showed:** With a client cut from its leader and the forwarding follower paused, up to 31 of 6,000 calls with a timeout of 60 ms
  ended as `outcome_unknown`.
- **Cause:** An overdue request was looked up through a follower only on the direct route.
- **Fix:** It is on a forwarded route too, through another follower.
- **Tests:** `engine.CutLeaderTest.CallsHaveDefiniteAnswersWhileEitherFollowerIsPaused`.
- **Cost:** One more message for each overdue resend on a forwarded route.
