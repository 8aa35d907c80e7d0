# A second address that dropped packets delayed the reconnection to the broker

- **Found by:** The model tester for the fixes of the connectors.
- **How it showed:** After a broker restart of 0.4 s, trips expired for 5 s, and for 131 s with TLS.
- **Cause:** One refused attempt moved on to the next address, and nothing tried the first until that attempt had ended. With TLS, it was
  the library's blocking call.
- **Fix:** If a name has several addresses, each session first probes all at once, and repeats refused probes every 100 ms. The blocking
  call is used only if the selected address has accepted, and the earlier ones of its family have refused.
- **Tests:** `connect.BrokerAddressTest.ProbeSkipsRefusingAndSilentAddresses`, and the script with and without `plain`.
- **Cost:** One more TCP connection to each address for each session, and 100 ms if the preferred one is silent. With TLS, an address behind
  a silent one of its family is not used.
