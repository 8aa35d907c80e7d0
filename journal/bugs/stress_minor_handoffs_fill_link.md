# Minor children kept the top class off a link

- **Found by:** the model tester for stress.
- **How it showed:** At 4 Mbit/s, 3,724 of 3,724 criticality-0 calls with remote children committed, and 3 of 47 critical ones.
- **Cause:** Handoffs outranked all requests, and nothing limited their number.
- **Fix:** A handoff has its child's criticality. A child whose criticality the link cannot carry promptly stays at its parent's home, as
  when its site is unreachable. It gets its outcome on time there, and is refused if it needs the link. Such a handoff has no copies for
  followers or relays. On a narrow link, the kernel gets at most 1 ms of datagrams as one segmented buffer.
- **Failed attempts:** Refusing the parent was rejected: a critical parent would fail for a minor child. Without the limit on segmentation
  the simulation passed, but critical calls on real processes still failed for 1.4 to 2.3 of 8 s; with it, for 0 to 0.4 s in three runs on a
  loaded machine. The kernel's shaper passed each buffer of up to 64 KB at once and then paused, so the sender measured a fast link and
  raised its window. Wrong guesses before that: the copies for followers, and the shaper's bucket alone.
- **Tests:** `engine.NarrowSiteLinkTest.MinorHandoffsYieldToCriticalWorkAndStayBounded`, `net.TokenBucketTest`; script
  `stress_minor_handoffs_fill_link`.
- **Cost:** While a link is overloaded, such a child's outcome is in the stream of its parent's site.
