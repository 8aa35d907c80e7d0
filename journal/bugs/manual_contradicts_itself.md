# Pages of the manual contradicted each other

Found by the model reviewer who listed the promises. Each statement was checked against the code. No behavior changed,
so there is no test.

| Subject | False statement | Now |
|---|---|---|
| A failed write | The node keeps running with the role `failed` | It exits with code 1 |
| Readings refused for overload | They count as rejected | They count as unacknowledged |
| DDL through the gateway | Every script is atomic | Up to 1 MiB |
| `no_effect`, `leader_changed` | Only after the deadline; after any leader change | Once the id cannot start; if the replay fails |
| `refused` | Only for overload or an unreachable site | Also for a short deadline or a limit |
| Old versions | Always readable for a second; a scan cannot fail | 250 to 500 ms under memory pressure |
| `[network]` | Each of two pages said that the other lists its keys | The cluster file's page lists them |
