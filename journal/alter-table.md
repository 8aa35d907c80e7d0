# ADD COLUMN and a change of valid_for

## Problem

A table's definition could change only by dropping the table, with its rules, its procedures and its feed. But a site
applies writes without the catalog, sites adopt a version at different times, and a firing keeps its version for up to
60 s. Rows of two shapes are therefore written in any order, for as long as a site is cut off.

## Rows

The options were compared by argument. None was measured.

| Option | Verdict |
|---|---|
| Rewrite the rows in small steps | An older version can write a short row afterwards, so every reader must handle one anyway. |
| Refuse the transactions of older versions | A cut-off site would stop protecting, and firings in flight would abort. |
| Keep the defaults in each site's replicated state | A participant can receive an update before the catalog, and would have to wait. |
| Read the row and write all of it, if an added column changes | The column could never take intents. |
| Readers supply the defaults, and each update carries them | Chosen. Applying a write still depends only on the row and the operation. |

Every update of an altered table carries the defaults, not only one that assigns an added column. Otherwise a guard on
an added limit would fall back to an exact read on each call, because nothing would ever extend its row. The price is a
few bytes in each such update, and a bound of 1 KiB on the defaults.

An upsert of every column is a put without a read. From an older version, it would reset a column that a newer one had
just written. A put therefore keeps the row's further values. That is wrong for a delete followed by an insert, which
was the same operation, and is now `kReplace`.

## Readings

A sample with a NaN was recognized by having more values than its table has columns. To an older version, so has every
sample with an added column. It is now recognized by its NaN, which is looked for only in rows beyond the initial
columns. Its second half is always a whole row, so that its own width is half of its values.

A stored reading has its expiry, and ingest subtracted `valid_for` from that to order samples. After a change from 10 s
to 100 ms, it would have ignored each sensor for 9.9 s. Storing the sample time would need the catalog to migrate
format 2, and decoding it from the row would cost every sample. The stored expiry instead always uses the `valid_for` of
`CREATE TABLE`, which the definition keeps.

The home checks freshness, with the shorter limit of the transaction's version and its own latest one. It does so on each
read and again when the commit begins, because a transaction block may have read before the change.

## Rules

Only a rule whose `OLD` row follows `NEW` depends on the column count. With 50,000 other rules on the table, `ADD COLUMN` took
3.4 and 4.6 s while it compiled all of them again, and 33 and 57 ms once it shared them. Those are two statements each, on three
one-node sites of a busy 32-vCPU machine, without LTO or a profile.

## Clients

A publisher asked each site for the version in which it had last compiled the table. A feed of old rows to a site that
lacked the new version would then have stalled. It now asks for the version in which it first saw the row's last column.

PostgreSQL fails a prepared `SELECT *` after `ADD COLUMN`. Silently keeping the old columns would hide the new one from a
driver's statement cache for the life of its connection. The gateway instead gives the new columns to a client that
describes the portal, and gives other clients the error that makes their drivers prepare again.

## Special cases as built

| After `ADD COLUMN` | |
|---|---|
| Publishers; `INSERT` and `COPY FROM` without a column list | May omit trailing added columns, which get their defaults |
| `*` | Includes the column. `SELECT * INTO` a list of variables ignores added columns that have no variable. See also [prepared statements](../docs/gateway.md#prepared-statements). |
| Procedures | Are compiled again. `ALTER TABLE` fails if one no longer compiles, as when a variable has the column's name. |
| A transaction that started earlier, or at a site without the new version | Does not see the column. Its updates and upserts keep the column's value. |
| [Updates that take no lock](../docs/sql.md#updates-that-take-no-lock) | An upsert must set the column too, or it reads the row. A guard on the column of a row that it does not update may read the row, until that is first updated. |
| Change streams | An update or insert by the new version has all columns. Other changes gain them once the subscriber has fetched the new catalog, which it does not wait for. |
| The limit on a row's size | Counts the defaults. `ALTER TABLE` reads no rows, so it can take one past the limit. That row must be shortened before it can be updated otherwise. |

A new `valid_for` applies to the stored readings too, unless they are [released](../docs/rules.md#readings), from the moment that a site adopts the catalog version. A shorter
one also binds that site's running transactions, unless their commit has begun; but a firing keeps the deadline that
it has from its sample. `ALTER TABLE` waits up to 5 s for all sites,
and then names the others in a warning. The old limit applies only while neither a transaction's home nor the reading's site has the version.
