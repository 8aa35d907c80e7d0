# One statement's parse tree exhausted a node's memory

- **Found by:** the model tester for memory
- **How it showed:** `SELECT a+a,a+a,...` of 1 MiB took about 600 MB before any limit applied, and four such
  statements in turn raised a node from 125 MB to 1 GB.
- **Cause:** Only the text was bounded, and the parser, its JSON output and the JSON tree take about 600 bytes for
  each token.
- **Fix:** A statement, also in a procedure, may have 262,144 tokens, which are counted before parsing. Stored
  definitions are exempt.
- **Rejected:** A more compact JSON tree: the parser and its output alone are about 40% of the total, by estimate.
- **Tests:** `ResourceLimitTest.TokensAreCountedBeforeParsing`; script `sql_parse_tree_exhausts_memory`.
- **Cost:** A new limit. An `INSERT` of 1,024 rows fits up to 126 literal columns.
