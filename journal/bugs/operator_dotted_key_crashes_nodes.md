# A key with 50,000 dots killed every node

- **Found by:** the model testers for the clients and for the operator's tools.
- **How it showed:** Running nodes and clients reloaded the file and died of SIGSEGV.
- **Cause:** toml++ does not bound the parts of a key. No backtrace was taken.
- **Fix:** A key may have 16 dots, which is checked before parsing.
- **Tests:** `config.ClusterConfigTest.ErrorsNameTheLineAndTheCause`; scripts `operator_dotted_key_crashes_nodes`,
  `client_dotted_key_crashes`.
- **Cost:** None.
- **After an independent test:** a quote inside a multi-line string hid the key from the check (the same test; script
  `operator_multiline_string_hides_dotted_key`).
