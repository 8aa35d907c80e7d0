#!/usr/bin/env bash
# Usage: create-archive.sh FIRMDB_EXECUTABLE ARCHIVE FIRST_PORT
# Archives the data directories that a build writes, for upgrade_test.py. Needs Debian's libfaketime.
set -euo pipefail
executable=$1 archive=$2 first_port=$3
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
export FIRMDB_CLUSTER=$directory/cluster.toml
# The logged timestamps must precede the clock of every machine that runs the test.
export LD_PRELOAD=/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1 FAKETIME=-5y
export FAKETIME_DONT_FAKE_MONOTONIC=1

# Usage: run_sql_on_cluster CHECKPOINT_LOG_BYTES <SQL
run_sql_on_cluster() (
  {
    printf '[[sites]]\nreplicas = ["127.0.0.1:%d"]\n' $((first_port)) $((first_port + 1)) $((first_port + 2))
    printf '[replication]\ncheckpoint_log_bytes = %d\n' "$1"
    printf '[process]\npin_leaders = false\npreallocated_log_bytes = 4194304\n'
  } >"$FIRMDB_CLUSTER"
  "$executable" up --gateway-port=0 --dashboard-port=0 >"$directory/output" &
  trap 'kill $!; wait $!' EXIT
  sleep 3
  "$executable" sql
  sleep 1
)

run_sql_on_cluster 4096 <<'SQL'
CREATE TABLE feeder (
    site integer, id integer, load_kw bigint NOT NULL CHECK (load_kw >= 0), note text,
    PRIMARY KEY (site, id)
) WITH (site_column = site);
CREATE TABLE sample (
    site integer PRIMARY KEY, flag boolean, ratio double precision, seen_at timestamptz, period interval
) WITH (site_column = site);
CREATE TABLE flow (site integer, line integer, mw bigint, sampled_at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE PROCEDURE add_load(p_site integer, p_id integer, p_kw bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE feeder SET load_kw = load_kw + p_kw WHERE site = p_site AND id = p_id;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000
DO ALSO SELECT trigger_transaction(add_load(NEW.site, NEW.line, 1), deadline => '20s');
CREATE ROLE viewer;
GRANT SELECT ON feeder TO viewer;
INSERT INTO feeder VALUES (0, 1, 100, 'north'), (1, 1, 200, NULL), (2, 1, 300, 'süd'), (2, 2, 0, '');
INSERT INTO sample VALUES (1, true, 0.25, '2020-01-02 03:04:05+00', '1500ms');
SQL

# These rows are large enough to start a checkpoint at each site.
note=$(seq -s ' ' 3000)
run_sql_on_cluster 4096 <<SQL
INSERT INTO feeder VALUES (0, 10, 0, '$note'), (1, 10, 0, '$note'), (2, 10, 0, '$note');
SQL

# These changes are only in the logs. The long note is compressible.
run_sql_on_cluster 33554432 <<SQL
UPDATE feeder SET load_kw = load_kw + 5 WHERE (site, id) IN ((0, 1), (1, 1), (2, 1));
DELETE FROM feeder WHERE site = 2 AND id = 2;
INSERT INTO feeder VALUES (1, 2, 0, '$(printf 'x%.0s' {1..2000})');
SQL

tar -C "$directory" --exclude=logs --owner=0 --group=0 -cJf "$archive" data
