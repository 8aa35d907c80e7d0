# The connector tried only the broker's first address

- **Found by:** The model tester for connectors.
- **How it showed:** `localhost` resolved to `::1` first, and the broker listened on IPv4. Every command expired.
- **Cause:** `mosquitto_connect_async` returns at the first address whose connection is in progress.
- **Fix:** Each failed attempt moves to the next address. TLS keeps the name for the certificate and SNI, so it selects the family by the bind address, and
  reaches a later address of one family by the library's blocking call.
- **Rejected:** Connecting by number and checking the name outside the library, which would repeat its TLS setup.
- **Tests:** `connect.BrokerAddressTest`. Only the script and `connector_tls_tries_only_first_address` have a name with several addresses, which needs its own `/etc/hosts`.
- **Cost:** With TLS, an earlier address of the same family that drops packets prevents the connection. See `connector_silent_address_delays_reconnection`.
