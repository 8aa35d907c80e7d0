# Disarming a rule on a durable table did not cancel its steps

- **Found by:** the model tester for signals.
- **How it showed:** A reclosing that a grandchild, a contingency or an inline child of such a rule had scheduled ran after `disarm_rule`.
- **Cause:** A step knew only the rule at its root, and that of its parent. A client's cascade has no root rule, and an inline child's rule was never recorded.
- **Fix:** A firing's options list the rules of all of its ancestors. A run tracks the inline rules that it is inside, also through deferred children. Each listed rule
  can cancel the step.
- **Failed attempts and rejected fixes:** Inheriting only the nearest rule misses the middle one of three. Setting `root_rule` in a client's cascade would change that
  rule's statistics and warnings.
- **Tests:** `engine.Cascades/StepAncestorTest`, with ten kinds of cascade; script `signals_disarming_misses_durable_rule_step`.
- **Cost:** The descendants of a durable rule's child carry about 12 bytes for each such rule. A child of an inline rule is not packed in a batch. It needs cluster
  version 8.
