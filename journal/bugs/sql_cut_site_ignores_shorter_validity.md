# A cut-off site ignores a shortened `valid_for` (open)

- **Found by:** a model's review of the manual. It is what [an earlier fix](sql_shorter_validity_ignored.md) left.
- **How it showed:** A site that had not heard of `SET (valid_for = '1s')` committed on a sample that was 2 s old.
- **Why no fix exists:** That site has the same input whether or not the DDL has run, and without it must keep protecting its lines with the old `valid_for`. So either the DDL
  fails while any site is away, or an islanded site stops using its readings. Both break a promise that matters more. `ALTER TABLE` names the sites that lack the change.
- **Tests:** script `sql_cut_site_ignores_shorter_validity`, an expected failure.
