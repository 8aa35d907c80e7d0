# Plain-text payloads were dropped

- **Found by:** The model tester for connectors.
- **How it showed:** `on`, `open`, `007` and `nan` were dropped with a JSON error. After `nan`, a failed meter kept its last value.
- **Cause:** The source `payload` was the empty JSON pointer.
- **Fix:** A whole payload that is not JSON is converted like a topic level. An empty one, which clears a retained message, stays an error.
- **Tests:** `connect.MessageTest.ReadsAPayloadThatIsNotJsonAsText`, and the script.
- **Cost:** A whole payload is scanned twice.
