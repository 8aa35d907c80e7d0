# A shared subscription dropped every reading

- **Found by:** The model tester for connectors.
- **How it showed:** With `$share/GROUP/...`, the connector was connected, and dropped each message without an error.
- **Cause:** The topic was matched against the filter with its prefix. The subscription also set No Local, which MQTT 5 forbids there.
- **Fix:** Matching and `topic:N` use the filter without the prefix, and a malformed prefix is an error of the mapping.
- **Tests:** `connect.MqttArrivalTest.SharedSubscriptionDeliversReadings`, `connect.MessageTest`, and the script.
- **Cost:** One string copy for each message and filter.
