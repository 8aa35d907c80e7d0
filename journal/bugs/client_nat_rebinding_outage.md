# A changed source port cut a client off for 31 s

- **Found by:** the model tester for clients.
- **How it showed:** After an address translator changed the port, every call failed until the idle timeout.
- **Cause:** The node dropped records of a known session from another address without a reset.
- **Fix:** It sends the reset, so the client starts a handshake. The session does not move to the new address, because a replayed record
  could then redirect it.
- **Tests:** `net.AddressTranslationTest`; script `client_nat_rebinding_outage`.
- **Cost:** None.
