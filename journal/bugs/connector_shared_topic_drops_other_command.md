# A trip withheld another device's command on a shared topic

- **Found by:** The model tester for the fixes of the connectors. It was a regression of an unreleased fix.
- **How it showed:** On the topic `bay/17/set`, a third of the commands for one breaker were reported as `superseded` by trips of another.
- **Cause:** The [earlier fix](connector_commands_reverse_commit_order.md) took every topic for one device.
- **Fix:** Only a topic with a column outside the primary key does, which is the shape of a log of commands. If the topic has only key columns or none, its rows are different devices.
- **Limit:** A topic such as `rtu/{rtu}`, with `rtu` outside the key, looks like such a log. The changelog has the upgrade step.
- **Tests:** `connect.TopicOrderTest.TopicThatNamesNoDeviceLosesNoCommand`, and the script.
