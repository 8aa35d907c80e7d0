# A client kept a host name's old address for 30 s

- **How it showed:** Each replica in turn restarted at a new address under the same name. A running client then failed at a healthy
  site until the idle timeout, while a new client worked.
- **Cause:** A name was looked up only when a handshake started, and a session whose peer is gone starts none: nobody sends a reset.
- **Fix:** Maintenance looks the name up again once packets have had no answer for 0.5 s, and closes the session if its address is no
  longer among the results. Closing on silence alone would cost every client a handshake after each partition.
- **Tests:** `net.NameLookupTest`; script `client_keeps_moved_host_address`.
- **Cost:** At most one lookup a second for each silent node that has a name, and only while the endpoint sends to it.
