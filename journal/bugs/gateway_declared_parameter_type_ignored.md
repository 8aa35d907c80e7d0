# Declared parameter types were ignored

- **Found by:** the model testers for the gateway and for SQL.
- **How it showed:** `1500 / Decimal(1000)` stored 1, `Decimal(9) < Decimal(10)` was false, and `1::bigint << 40` was
  256.
- **Cause:** A cast was added only if the declared type did not fit the inferred one, and never for `numeric`. Fitting
  is not enough, because the type also selects the operator.
- **Fix:** Every parameter with a declared type other than a string gets its cast; `numeric` travels as text, with its
  display scale. Error positions are mapped back to the client's text.
- **Tests:** `interfaces.driver_values` (`ParameterTest`); scripts `gateway_declared_parameter_type_ignored`,
  `sql_declared_parameter_type_ignored`.
- **Cost:** A statement is compiled once for each combination of declared types. As in PostgreSQL, a number that is
  compared with text is now an error.
