"""docs/operations.md, Upgrading: stored procedures keep working. It needs $FIRMDB_RELEASE_BUILD, a build of 58365e87.

Trigger: no fault. The release stores a procedure that joins the monitored buses' frames of the last 200 ms with
those of all buses of their site. The node is then upgraded, and not finalized.
Expected: the joined frames, as before the upgrade.
Got: `limit_exceeded`. The join now starts at the relation without a range, and reads its whole history.
Control: the node restarts with the release.
"""

from checkers.stored_join import check_join
from harness import run_case

SCHEMA = """
CREATE TABLE angle (site int, bus int, degrees float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s', history = '10min');
CREATE TABLE monitored (site int, bus int, PRIMARY KEY (site, bus)) WITH (site_column = site);
CREATE PROCEDURE count_frames(p_start timestamptz, INOUT frame_count bigint) LANGUAGE plpgsql AS $$ BEGIN
    SELECT count(*) INTO frame_count FROM angle_history other, angle_history a
    WHERE a.sampled_at >= p_start AND a.bus IN (SELECT bus FROM monitored)
      AND other.site = a.site AND other.sampled_at = a.sampled_at;
END $$;
"""

run_case(lambda case: check_join(case, SCHEMA))
