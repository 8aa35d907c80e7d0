# Samples were reordered if a key was passed as 7 and as 7.0

- **Found by:** the model tester for the clients.
- **How it showed:** At 5% loss, 1 or 2 of 60 overload samples were ignored and fired nothing.
- **Cause:** The client orders a sensor's samples by a hash of the key's values, and hashed them before their conversion.
- **Fix:** It converts a value of another type as the site does, and hashes 0 and -0 alike.
- **Tests:** `client.RequestTest.KeysOfDifferentTypesNameOneSensor`; script `client_mixed_key_types_reorder_samples`.
- **Cost:** One more conversion for such a value.
