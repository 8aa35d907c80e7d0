# A starved leader did not hand over under `firmdb node --host`

- **Found by:** The model tester for the operator's tools.
- **How it showed:** On a busy machine with few CPUs, leaders neither handed over to their idle followers elsewhere
  nor warned.
- **Cause:** An earlier fix treats waits for a CPU as own work if the machine has too few, because a successor would
  wait too. It did so also where the successor runs on another machine.
- **Fix:** That applies only to a site with another replica on the same machine.
- **Tests:** `CpuPlanTest.LeadersWhoseFollowersRunElsewhereCanHandOver`; the script of this name.
- **Cost:** None.
