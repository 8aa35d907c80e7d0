# A frequency of 0 Hz was stored as valid

- **Found by:** The model tester for connectors, with pyPMU's unit.
- **How it showed:** That unit sends the deviation from the nominal frequency as a float, against the standard. 0.0 Hz was stored, which satisfies an
  under-frequency rule.
- **Cause:** Every finite float was taken as the frequency.
- **Fix:** A float frequency below 10 Hz is absent, so the row is missing data and the error is logged. Railway grids run at 16.7 Hz.
- **Rejected:** Adding the nominal frequency to a small value. Other units send 0 when they have no signal, which would become a healthy 60 Hz.
- **Tests:** `connect.FrequencyTest`.
- **Cost:** One comparison. A unit that sends 0 Hz for a dead bus expires the other columns of that row too.
