# A stall of the connector dropped the readings of other tables

- **Found by:** The model tester for the fixes of the connectors. It was a regression of an unreleased fix.
- **How it showed:** After a stall of over 500 ms, a breaker's "open" was discarded, and "closed" stayed fresh for an hour.
- **Cause:** The [earlier fix](connector_paused_arrival_is_fresh.md) closed the one connection of all readings at the shortest `valid_for` of a reading with `arrival`.
- **Fix:** Each such duration has its own connection, and the readings without `arrival` share one that a stall never closes.
- **Rejected:** Dropping single messages by their age: those that the broker still holds have no known age.
- **Tests:** `connect.MqttArrivalTest.PauseDropsOnlyTheBacklogOfAShortValidity`, and the script.
- **Cost:** One more connection and thread for each duration. Messages of different connections have no common order.
