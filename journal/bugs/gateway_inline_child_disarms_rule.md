# An inline child could disarm a rule

- **Found by:** the model tester for the gateway.
- **How it showed:** A role with only INSERT disarmed a rule through the `immediate` or `deferred` action of another
  rule.
- **Cause:** A triggered transaction was recognized by having no role, but an inline child has its parent's.
- **Fix:** The interpreter knows when it runs an inline child, and refuses the call there.
- **Tests:** `engine.WithdrawnRightsTest.InlineChildCannotDisarmARule`; script `gateway_inline_child_disarms_rule`.
- **Cost:** None.
