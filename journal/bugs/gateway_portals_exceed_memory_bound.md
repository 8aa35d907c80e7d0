# Portals kept their results outside the memory bound

- **Found by:** the model tester for the gateway.
- **How it showed:** Twelve portals took 528 MiB.
- **Cause:** Only the Bind message was counted, and rows stayed after they were sent.
- **Fix:** A suspended portal's rows count against the connection's 32 MiB, and a completed portal frees them.
- **Tests:** `interfaces.driver_values` (`test_suspended_portals_are_bounded`); script
  `gateway_portals_exceed_memory_bound`.
- **Cost:** None.
- **After an independent test:** a completed portal kept its share of the bound (the same test; script
  `gateway_drained_portals_keep_quota`).
