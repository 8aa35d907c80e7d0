# A disabled rule lost its `OLD` sample

- **Found by:** the model tester for rules.
- **How it showed:** After 4 s of being disabled, one rule missed a breaker's opening, and another fired for an unchanged breaker.
- **Cause:** Only enabled rules kept a released sample's values, and a sample without them counted as one with NULLs.
- **Fix:** The rule set counts disabled rules too. For a rule that is created later, such an `OLD` is NULL as a whole.
- **Tests:** `engine.ExactInputTest.DisabledRuleKeepsTheOldSample` and `SampleThatWasReleasedWithoutItsValuesIsNoOldSample`; script
  `rules_disabled_rule_loses_old_sample`.
- **Cost:** A released sample that really had only NULLs counts as absent too.
