# One call at criticality 15 took the top class for a minute

- **Found by:** the model review of the manual, by inference.
- **How it showed:** With 400 open blocks, calls at criticality 14 took 2.6 ms before one call at 15, and 9.8 ms for a minute after it.
- **Cause:** The top class was the highest criticality of the last minute.
- **Fix:** It is the highest of the last second, unless the site has refused that criticality in the last second. The admission limits
  still follow the last minute.
- **Rejected, by argument:** One second for admission too. An overloaded class would get the top class's eightfold limit between
  sporadic trips, and they would miss their deadlines. A site cannot tell such trips from a stray call.
- **Tests:** `engine.TopClassHoldTest.*`; script `stress_one_call_takes_top_class`.
- **Cost:** Between sporadic calls of the highest class, the next one costs the CPU time and bandwidth of a top class. For a minute
  after such a call, the next class is still shed like any other if it overloads the site.
