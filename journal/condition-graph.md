# Shared subexpressions of rule conditions

A threshold on a column costs nothing, because each sensor caches the range in which no rule matches. Any other condition was interpreted for each
sample. With 100 rules of the form `sqrt(mw * mw + mvar * mvar) > limit`, the interpreter had 72% of the leader's time.

| Option | Verdict |
|---|---|
| Mark shared subtrees, and keep the interpreter | Still a call, an `Execution` and two nodes for each rule, at about 30 ns a node |
| Treat the expression as a derived column with a range | The fastest for exactly this form, and nothing for `status = 1 AND ...` or for rules with their own coefficients |
| Straight-line code over all nodes | Loses the short circuit of `AND`, which guards expensive or failing terms |
| A graph with one node for equal subexpressions, evaluated lazily over doubles | Chosen |

The first three were rejected by argument. The graph only proves that a condition is false without an error. NULL, an error, text and an integer
beyond 2^53 are all NaN, and send the rule to the interpreter, so the graph needs none of their semantics. A differential test compares the two on
random conditions.

The leader's thread for each reading, with 100 rules that never fire and its idle time included. One run each, at a load average of 150 before and 66 after:

| Condition | Before, 20,000/s offered | After, 100,000/s offered |
|---|---|---|
| The square root | 29.5 us, and 17 on a quiet machine | 3.6 us |
| A threshold | 5.4 us | 1.6 us |
| `NEW.mw - OLD.mw > limit` | 15.8 us | 13.8 us, overloaded |

Rules with `OLD` gain little. A sample is matched before its predecessor is known, so each such rule counts as a match, and a backlog then
evaluates all of their criticalities. Matching with the sensor's stored sample would remove that.
