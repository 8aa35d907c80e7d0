# One leadership transfer happened twice

- **Found by:** the model tester for the clients.
- **How it showed:** Under packet loss, `firmdb transfer-leadership` succeeded and the old leader led again.
- **Cause:** A request without a target was sent again to the new leader, by the client library and by the command.
- **Fix:** The library takes a later term for the acknowledgement of such a request. The command selects the
  follower with the highest applied index and names it, so that repeating is harmless.
- **Tests:** `engine.LateRequestTest.TransferWhoseReplyIsLostHappensOnce`; script `client_transfer_repeats`.
- **Cost:** None.
