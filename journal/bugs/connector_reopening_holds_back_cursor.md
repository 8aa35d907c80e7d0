# Reopening the cursor held back its acknowledgement

- **Found by:** The model tester for the fixes of the connectors.
- **How it showed:** At a site with several shards, 150 of 300 delivered commands were sent again after a clean restart.
- **Cause:** The connector acknowledged by merged number. Each reopening merged the backlog in another order, and the client acknowledges
  only what precedes the number in all orders.
- **Fix:** The connector keeps each record's position, and calls `acknowledge_position`.
- **Tests:** `connect.MqttConnectorTest.AtASiteWithShardsAcknowledgesABacklogThatOutlastsAReopening`, and the script.
- **Cost:** One position for each unacknowledged record. Each reopening still makes the leaders send the backlog again.
