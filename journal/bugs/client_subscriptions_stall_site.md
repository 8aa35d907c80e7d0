# Subscribers that caught up deposed leader after leader

- **Found by:** the model tester for clients.
- **How it showed:** 200 subscriptions from the start of a long stream caused about 20 elections.
- **Cause:** Each poll examined 60 KiB for every subscription.
- **Fix:** A poll examines about 100 KiB for the live subscriptions and as much for those that catch up, the least recently served first.
  Hidden records count, and so does each batch.
- **Tests:** `engine.ManySubscriptionsTest`; script `client_subscriptions_stall_site`.
- **Cost:** Many subscribers of a busy stream need more polls.
