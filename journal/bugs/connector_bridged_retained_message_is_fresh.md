# A bridge's retained message was stored as fresh

- **Found by:** The model tester for connectors.
- **How it showed:** A bridge reconnected and resent a dead meter's retained value. With `arrival`, it became a new sample and tripped a breaker.
- **Cause:** The subscription suppressed retained messages only at its start, and the broker cleared the flag of later ones.
- **Fix:** The connector subscribes with Retain As Published. A reading that uses `arrival` drops a flagged message, and logs why. One with the device's own
  time keeps it, since the site ignores an old sample.
- **Tests:** `connect.MqttArrivalTest.MessageWithTheRetainFlagIsDropped`, and the script.
- **Cost:** A live device that sets the retain flag now needs its own timestamp: its messages are the same as a bridge's copies.
