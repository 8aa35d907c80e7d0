# An idle client selected a stopped shard

- **Found by:** The model tester for clients.
- **How it showed:** With 1,500 idle clients, half of the trips waited for a stopped shard for about 6 s after its failure.
- **Cause:** An idle client notices a failure only after two of its Hello intervals, and the id fixes the home before any search.
- **Fix:** A leader repeats its announcement when a sibling has been silent for 200 ms. A client that gets a repeated announcement prefers that shard until it
  hears the others. Released clients ignore it, so no message is new.
- **Tests:** `IdleClientShardTest`, for each shard, and the script.
- **Cost:** One paced announcement for each outage of a sibling. Until its next Hello, an idle client uses only the shard that announced last.
