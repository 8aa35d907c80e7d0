# A sensor's minor firings got its trip refused

- **Found by:** the model tester for the core.
- **How it showed:** With 256 firings of criticality 0 waiting, every trip of that sensor was refused with `overload` on an idle site.
- **Cause:** The limit refused the newest firing, whatever its criticality.
- **Fix:** It refuses the least critical waiting one.
- **Tests:** `engine.WaitingFiringTest.FullQueue*`; script `rules_minor_waiters_refuse_trip`.
- **Cost:** None.
