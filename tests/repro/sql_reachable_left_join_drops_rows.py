"""`is_reachable` on the right table of a LEFT JOIN drops every row, although all sites answer.

Trigger: the call is in WHERE, and the table declares its site column after all columns that the query otherwise
uses. The planner adds `site IS NOT NULL`, but the scan does not decode that column.
Expected: the sum 70, with no skipped site.
Got: NULL, with no skipped site.
Control: the site column is declared first.
"""

import harness

SCHEMA = """
CREATE TABLE region (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder ({columns}, PRIMARY KEY (site, id)) WITH (site_column = site);
"""
COLUMNS = "id int, region_id int, load_kw int"
QUERY = "SELECT sum(f.load_kw) FROM region r LEFT JOIN feeder f ON f.region_id = r.id WHERE is_reachable(f.site)"


def check_join(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(
        SCHEMA.format(columns=f"site int, {COLUMNS}" if case.is_control else f"{COLUMNS}, site int")
    )
    client.execute_sql("INSERT INTO region VALUES (0, 1)")
    client.execute_sql("INSERT INTO feeder (site, id, region_id, load_kw) VALUES (0, 1, 1, 70)")
    harness.expect_equal("sum", client.execute_sql(QUERY).rows[0][0], 70)


harness.run_case(check_join)
