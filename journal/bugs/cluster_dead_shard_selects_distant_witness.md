# A stopped shard made a distant site a witness

- **Found by:** The model tester for the core.
- **How it showed:** While one shard of a site 4 ms away was paused, 30 of 30 trips between two other sites were refused, for a witness 100 ms away.
- **Cause:** The preference for a shard index, which spreads the load, outranked the round trip across sites.
- **Fix:** The preference selects one shard of each site, and the sites are then ranked by health and round trip.
- **Tests:** `DistantWitnessTest`, for each shard and two homes, and the script.
- **Cost:** A sort of the contacts at each selection.
