# A broker refused the empty client identifier

- **Found by:** The model tester for connectors.
- **How it showed:** With `allow_zero_length_clientid false`, the connector never connected.
- **Cause:** It left the identifier to the broker.
- **Fix:** Each connection has a random identifier of 22 letters and digits that starts with `firmdb`.
- **Tests:** `connect.MqttConnectorTest.ConnectsToABrokerThatRequiresAClientIdentifier`, and the script.
- **Cost:** None.
