# Minor children kept the top class off a link

- **Found by:** the model tester for stress.
- **How it showed:** At 4 Mbit/s, 3,724 of 3,724 criticality-0 calls with remote children committed, and 3 of 47 critical ones.
- **Cause:** Handoffs outranked all requests, and nothing limited their number.
- **Fix:** A handoff has its child's criticality. A child whose criticality the link cannot carry promptly stays at its parent's home, as
  when its site is unreachable. It gets its outcome on time there, and is refused if it needs the link.
- **Failed attempts:** Refusing the parent was rejected: a critical parent would fail for a minor child.
- **Tests:** `engine.NarrowSiteLinkTest.MinorHandoffsYieldToCriticalWorkAndStayBounded`; script `stress_minor_handoffs_fill_link`.
- **Cost:** While a link is overloaded, such a child's outcome is in the stream of its parent's site.
