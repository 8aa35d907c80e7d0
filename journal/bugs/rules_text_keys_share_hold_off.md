# Two sensors with text keys shared a hold-off

- **Found by:** The model tester for SQL and the clients.
- **How it showed:** Of two sensors whose two text key columns differed only in the position of `, `, the second did
  not trip.
- **Cause:** The default hold-off is named after the key, whose values were joined without quotes.
- **Fix:** In a key with several text columns, a value that contains `, ` or starts with a double quote is quoted.
- **Tests:** `KeyTest.DifferentKeysHaveDifferentTexts`; the script of this name.
- **Cost:** Such a sensor's default hold-off gets a new name, so one that runs during the upgrade ends.
