# A trip expired behind 10,000 minor commands

- **Found by:** the model tester for connectors.
- **How it showed:** With a broker 4 ms away, a trip of criticality 15 was reported as expired, 1.9 s late.
- **Cause:** One FIFO queue, 20 commands in each round trip, and no criticality in a change.
- **Fix:** From version 8 on, a byte with the criticality follows the row of a change record; earlier clients stop reading before it. The
  connector has one queue for each criticality. Earlier commands of a topic inherit the criticality of a later one, so each topic keeps its
  order.
- **Failed attempts:** A wider window does not help, since the broker's Receive Maximum is 20. No numbering keeps one comparison for all
  topics. A device needs numbers that rise in the order of sending, and that are equal in each repetition, also a standby's. But a trip is
  sent before or after a given minor command depending on the broker's speed, so two processes would need opposite numbers for that pair.
  Devices therefore compare for each topic.
- **Tests:** `MqttConnectorTest.SendsACriticalCommandBeforeWaitingMinorOnes`, `CommandQueueTest.EveryCommandReachesItsDeviceOrIsReported`,
  and `tests/repro/connector_minor_commands_expire_trip.py`.
- **Cost:** One byte for each change. An upgrade step for devices with several topics. A trip still waits behind the commands of its own
  topic, and behind a backlog of over 16,384.
