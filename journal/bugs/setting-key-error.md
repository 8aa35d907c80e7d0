# A lookup whose key failed fired its rule

- **Found by:** the independent test of signals.
- **How it showed:** `NOT EXISTS (SELECT FROM s WHERE site = NEW.site AND id = 1 / (NEW.id - 1))` fired at every sample of sensor 1, without a report. So did a lookup in `coalesce`,
  and one whose key was another, missing setting.
- **Cause:** A key that cannot be evaluated leaves the lookup without a row. Only the message of a required setting evaluated the key again and raised the error.
- **Fix:** A lookup that accepts a missing row evaluates its computed key values in the rule's expression.
- **Test:** `engine.RuleInputTest.FailedKeyOfALookupIsNotAMissingRow`.
- **Cost:** Such a key is evaluated twice for each sample, unless it is a column or a constant.
