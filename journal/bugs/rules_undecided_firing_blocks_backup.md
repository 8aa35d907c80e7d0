# An isolated site refused a line's local backup trip for the whole split

- **Found by:** the model tester for the core.
- **How it showed:** A cross-site action was proposed when its site was cut off. Every less critical firing of that sensor was refused until the repair.
- **Cause:** A firing stopped waiting only for members at other sites, so a local undecided one stayed protected.
- **Fix:** A local member that is undecided 20 ms after its deadline counts as unreachable. Its timestamp is fixed, and its intents order later writes to its rows.
- **Tests:** `engine.WaitingFiringTest.UndecidedFiring*`; script `rules_undecided_firing_blocks_backup`.
- **Cost:** None.
