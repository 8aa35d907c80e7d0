# DDL that survives the loss of a center

## Problem

Site 0's first shard ordered the catalog, so no rule could change without it. The goal: a rule changes within 1 s of losing any one of three centers.

## Options

Only the last was built. The others were rejected by argument.

| Writer of the catalog | Verdict |
|---|---|
| Site 0, with replicas in three centers | Possible before, but each of its trips then pays a wide-area round trip for each log write. |
| A ballot among three sites for each version | Needs no further node, so every cluster could have it. But it is a second replication protocol, with multi-chunk values, and an isolated site 0 could no longer change its rules. |
| A further shard of site 0 without rows | A site's shard count is permanent and decides where rows are, so no existing cluster could get one. Recovery treats all shards of a site as lost together. |
| A further site with replicas in three centers | Chosen. Adding a site, `location`, replica changes, upgrades, backups and recovery apply unchanged. |

The control site differs from others in two lines: it is no witness, since its log writes cross the wide area and its leader can share a center with the home, and it runs no timer rule.
It is not hidden from scans and does not refuse rows. If a flag in the cluster file did that, a wrong flag would hide rows; it would have to be logged first.

It takes three processes and a site number, so `firmdb up` adds it only with `--control-site`: the benchmarks and tests rely on sites times replicas.

## The handover

Each catalog version names the writer of the next, so a handover is one more version, and spreads like any other. The new writer cannot start before it has all earlier versions, and a recovered site
learns the writer with the catalog. `spec/catalog_handover.pml` has 124 states. Its mutations show two things that are easy to omit:

- A request names the handover version of its writer, and not only the site. Otherwise a late copy applies a second time when the catalog returns to that site.
- The old writer looks for the script among the applied ones before it redirects.

The list of revoked arming rights spreads apart from the catalog, and only the writer extends it. Waiting for it could block the new writer for good, so the handover carries a copy.

## Results

The time from the loss of a center until `apply_definitions` returns:

| Change | Simulated |
|---|---|
| Wait for a lost site until both the writer and the client call it unreachable | 1.1 to 2.0 s. 5.0 s if it is no neighbor of the writer. One seed of 12 timed out after 10 s. |
| Wait 500 ms for a shard without a leader, and push the new writer to the clients | Under 1 s in 300 seeds of `--variant catalog_moves` |

On real processes and a loaded host it was 510 to 526 ms in 8 runs (`CatalogCommandTest`), of which 500 ms is that wait. With a round trip of 10 ms, the rule fires 200 ms after the loss (`ControlSiteTest`).

A catalog that was never moved keeps the wait of 5 s. On a slow machine, a new cluster's sessions may take longer than 500 ms to open, and a script that returned early would be missing at some sites.

## Wrong guesses

- I expected the client's `is_unreachable` to follow a failover's duration. It takes a second of silence.
- I expected the periodic Hello to tell clients the writer in time. The timeout above was an idle client that still had the previous writer, which was in the lost center.
