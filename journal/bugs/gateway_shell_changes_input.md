# `firmdb sql` changed its input

- **Found by:** the model tester for the gateway.
- **How it showed:** Carriage returns in quoted values became line feeds, one `-c` was several transactions, and a
  second `COPY FROM STDIN` got no input.
- **Cause:** The shell normalized line ends, the implicit block existed only in the gateway, and the text after the
  end marker was discarded.
- **Fix:** Line ends are kept, `Session::execute_as_one_query` serves both front ends, and the rest of the input goes
  to the next COPY.
- **Tests:** `interfaces.driver_values` (`ShellTest`); script `gateway_shell_changes_input`.
- **Cost:** The statements of one `-c` share the limits of a transaction.
