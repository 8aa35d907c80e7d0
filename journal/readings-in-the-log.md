# Readings go through the log

The starting design keeps readings off the disk, acknowledged by a majority in memory. I compared three
ways on paper and built the last.

| Option | Problem |
|---|---|
| A second, memory-only replication channel | A second protocol to fail over, and no order between a reading and the firing that it caused |
| Log entries whose payload is not written | A restarted replica lacks readings that its peers have, so the state is no longer a function of the log, and it could serve a superseded sample |
| Ordinary log records | Disk traffic, and one log write before a reading is acknowledged |

With ordinary records, a reading, its episode and its firing share one entry, so a rule fires once per
episode even across a power loss of every node. The write is off the critical path: the leader starts
the check when it appends the reading, and the check's own record follows it in the log. Only a reply
to another site that contains an unlogged sample waits for the write.

The cost, at about 50 bytes a record, is 30 MB/s over 36 nodes for 200,000 readings/s, and every log
syncs continuously even when calm. I expected that to be free. On one shared disk it is not: the disk
is near its 20,000 syncs/s before the storm starts (`log-storage.md`). Also, a site whose disks all
stall stops serving reads after 100 ms, when the logged timestamp ceiling runs out.
