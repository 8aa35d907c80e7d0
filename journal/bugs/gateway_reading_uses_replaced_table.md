# A reading had the types and defaults of a replaced table

- **Found by:** The model tester for the gateway.
- **How it showed:** Directly after another client's DDL, an `INSERT` of 0.4 stored 0 and the dropped table's default.
- **Cause:** The session evaluated the row with its cached catalog, and the publish identified the table only by its column names.
- **Fix:** Sessions publish with `publish_exact_table`, which [any replacement refuses](client_split_table_rejects_running_feed.md), so the existing retry runs.
  An `INSERT` that the cached catalog cannot evaluate is also retried with a newer one.
- **Tests:** `interfaces.replaced_table`, and the script.
- **Cost:** One fetch of the schema for an invalid `INSERT` of readings. A leader of version 7 keeps the old behavior.
