# A unit that ignores CFG-2 requests while it streams delivered nothing

- **Found by:** A review of the fixes of the connectors.
- **How it showed:** A model of such a unit yielded no row.
- **Cause:** Only a CFG-2 frame between two data frames confirms a configuration, and the unit never sent one.
- **Fix:** At the third poll without a reply, the connector turns the data off, sends the request, and turns the data on.
- **Tests:** `connect.ConfigurationChangeTest.DeviceThatIgnoresRequestsWhileStreamingIsDecoded`. There is no script.
- **Cost:** Such a unit's frames wait for up to 750 ms after each connection, and while its change bit is set.
