# Using libpg_query

The plan was to take both SQL and PL/pgSQL trees from libpg_query 15-4.0.0 as JSON. Printing the trees
of sample statements before writing the compiler showed where that fails.

## Negative integers are lost

`SELECT -1` and `SELECT 0` both give `{"A_Const": {"ival": {}}}`. Unnoticed, `balance >= -5` would
compile to `balance >= 0`.

| Option | Verdict |
|---|---|
| The protobuf tree | Not tried. Rejecting every unhandled field would need descriptor reflection, and client code wants JSON |
| Restore the value from the first integer token at the constant's location | Chosen. The tokens are needed anyway, and comments and parentheses, as in `- /* 1 */ (42)`, need no special case |

## The PL/pgSQL tree is incomplete

Its output for sample bodies has line numbers but no byte positions, does not say which block declares
a variable, leaves no trace of an `ALIAS FOR` declaration, and gives an assignment as the unparsed text
`a:=1`. The parser rejects `r.q := 1` for a record. Scopes and "nothing is ignored" cannot be built on
that. `src/sql/plpgsql_*.cpp` therefore parses the block structure from libpg_query's tokens and hands
each expression and query to libpg_query's SQL parser, padded so that positions stay exact.

## Tree height

`1 + 1 + ...` is left-recursive, so the grammar's stack limit does not bound it, while every consumer
of the tree is recursive. A limit on parentheses misses this case, and a limit on tokens would refuse a
5,000-row `INSERT`. `src/sql/nesting.cpp` bounds the height from the tokens before parsing. Two cases
needed care: `UNION` and `JOIN` nest across commas, and in `t.and` the keyword is no separator.

## Definitions are text

`apply_definitions` edits the list of definition texts and compiles all of them. A drop that breaks a
procedure is then a compile error, and every site derives the same catalog. The cost is a full
compilation for each change, off the shard's thread. On a busy machine, five runs each:

| Input | Compile time |
|---|---|
| 10,000 rules, 1.7 MB (the 2 MiB limit admits about 12,000) | 0.48 to 0.75 s |
| 100,000 rules, 17.4 MB | 5.3 to 8.3 s |
| `INSERT` of 500 rows | 6.0 to 7.5 ms, and 0.19 to 0.29 ms to execute |
| `INSERT` of 5,000 rows | 56 to 79 ms, and 2.4 to 2.8 ms to execute |

Both are linear. Per-sensor data belongs in plan rows, which cost the catalog nothing. A 5,000-row
`INSERT` holds its shard's thread for milliseconds, so bulk loads should use smaller statements.

## Checks

The 160 expressions of `tests/sql/expressions.tsv` have their results from PostgreSQL 15.18, and all
match; for the 35 errors, only the failure is compared. 495,000 fuzzer runs under ASan and UBSan found
nothing. libpg_query itself is not instrumented.

## Rare differences from PostgreSQL

- `numeric` exists only in [expressions and variables](../docs/sql.md#decimal-arithmetic). `sum` of integers is `bigint`.
  `sum(bigint)` divides like a `numeric`, and a parameter beside it is one. If that would turn a `bigint` result column into a double, as in
  `SELECT sum(kwh) - $1`, a fraction is an error; write `$1::numeric` to pass one.
- A numeric power with a fractional or very large exponent is computed to 17 significant digits. A power
  below 0.1 keeps 16 significant digits, where PostgreSQL 15 may keep 16 decimal places.

- A record has the fields of the query that last assigned it in the procedure's text. A field that is
  numeric in one query and `double precision` in another keeps the first of the two types. If another query has assigned
  the record, a number is converted to the field's type. Using the field is an error if no query has run or that query lacks it, if a fraction
  would become an integer, or if the types differ otherwise.

Parameters are `$1`, `$2`, ...; each has the type of its first use, in the order FROM, select list, WHERE, HAVING, OFFSET, LIMIT, ORDER BY, GROUP BY;
in an `UPDATE`, the order is WHERE, RETURNING, SET. Where nothing gives a type, as in `$1 > $2`, it is `text`, and a
value of another type is an error: write `$1::float8 > $2`. `UPDATE` cannot change a primary key column.
