# A null integer or boolean stayed fresh

- **Found by:** The model tester for connectors.
- **How it showed:** `{"kw": null}` for an integer column was stored as a fresh NULL, so the sum of two meters committed with one of them.
- **Cause:** Only a float8 column could hold the NaN that marks missing data.
- **Fix:** A site accepts the NaN in any column outside the key and the time (`program/missing_marker.h`). It is stored like any sample without data, and a scan
  returns NULL for it. The connector sends it for each number and boolean. A null text stays NULL.
- **Rejected:** Refusing mappings without a float8 column, which would break working files.
- **Tests:** `engine.ReplacedReadingTableTest.NanIsMissingDataInAColumnOfAnyType`, `connect.MessageTest`, and the script.
- **Cost:** None for valid samples, which skip that path. A leader of version 7 rejects such a row, so the previous sample lasts until it expires.
