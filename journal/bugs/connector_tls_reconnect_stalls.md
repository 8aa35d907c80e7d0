# With TLS, a refused connection cost 5 s and a core

- **Found by:** a model tester of the connectors.
- **How it showed:** After a restart of the broker, trips expired for 4 s.
- **Cause:** `mosquitto_loop` of libmosquitto 2.0.11 keeps returning success on a refused TLS connection.
- **Fix:** Until the CONNACK, the session also polls its socket for a hangup.
- **Tests:** `MqttConnectorTest.UsesTlsCredentialsAndReportsRefusals`, and `tests/repro/connector_tls_reconnect_stalls.py`.
- **Cost:** None.
