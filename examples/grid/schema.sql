-- Replaces the objects of an earlier run. Every name starts with grid_.
DROP TABLE IF EXISTS grid_flow, grid_load, grid_shed_plan;
DROP PROCEDURE IF EXISTS grid_shed_load;

CREATE TABLE grid_flow (
    site integer, line integer, mw double precision, rating_mw double precision,
    sampled_at timestamptz,
    PRIMARY KEY (site, line)
) WITH (site_column = site, time_column = sampled_at, valid_for = '2s');

-- The load that each bus may draw. The actuator follows this table.
CREATE TABLE grid_load (
    site integer, bus integer, load_kw bigint NOT NULL,
    PRIMARY KEY (site, bus)
) WITH (site_column = site);

CREATE TABLE grid_shed_plan (
    site integer, line integer, bus integer, bus_site integer, shed_kw bigint,
    PRIMARY KEY (site, line, bus)
) WITH (site_column = site);

CREATE PROCEDURE grid_shed_load(p_site integer, p_line integer) LANGUAGE plpgsql AS $$
DECLARE step record;
BEGIN
    FOR step IN SELECT * FROM grid_shed_plan WHERE site = p_site AND line = p_line LOOP
        UPDATE grid_load SET load_kw = greatest(load_kw - step.shed_kw, 0)
        WHERE site = step.bus_site AND bus = step.bus;
    END LOOP;
END $$;

CREATE RULE grid_overload AS ON UPDATE TO grid_flow WHERE abs(NEW.mw) > NEW.rating_mw
DO ALSO SELECT trigger_transaction(grid_shed_load(NEW.site, NEW.line),
    criticality => CASE WHEN abs(NEW.mw) > 1.2 * NEW.rating_mw THEN 15 ELSE 8 END,
    deadline => '500ms', repeat => 'until_committed');
