# Python feeds that do not wait

A plain loop at 60 frames/s called `publish_readings` once for each unit. With units at three sites 10 ms apart, a call took 7.3 ms,
so the loop fell behind its source. Once it was `valid_for` behind, the site counted each row as ignored, which was no error.

| 180 frames, `valid_for = '100ms'`, on a loaded machine | Accepted | Exceptions | Time in a call |
|---|---|---|---|
| Before, 3 units | 36 of 540 | 0 | 7.4 ms |
| Before, 6 units | 18 of 1,080 | 0 | 7.3 ms |
| `publish_readings`, 3 units | 30 of 540 | 510 | 7.5 ms |
| `queue_readings`, 6 units | 1,080 of 1,080 | 0 | 15 us |
| `queue_readings`, 1,000 units | 180,000 of 180,000 | 0 | 3.3 us |

| Option | Verdict |
|---|---|
| `publish_readings` returns a lazy result | Rejected. Programs rely on its exception, on reading their rows back, and on the order of two calls for different sites. |
| A future or a callback for each call | Rejected. The shortest loop would drop the future, and the loss would be silent again. |
| `queue_readings`, whose errors a later call raises (chosen) | The shortest loop is right, and cannot ignore a loss. `close`, garbage collection and exit flush it. |
| The blocking call raises for expired rows (chosen too) | The old loop now fails at its first lost sample, and the message names the other call. |

A call queues its own rows before it raises, so a feed that catches the error loses nothing more. The rows that arrive before the I/O thread
runs again share one request, so a call for each sample does not cost the leader a request for each.

A duplicate or reordered row is only a warning. After a failover, a row that the old leader stored is ignored if its sensor has a newer
sample by then, and an exception would end a healthy feed.
