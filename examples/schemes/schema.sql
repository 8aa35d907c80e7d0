-- The tables and the action that the schemes in this directory share. It needs three sites.
CREATE TABLE bus_frequency (
    site integer, bus integer, hz double precision, sampled_at timestamptz,
    PRIMARY KEY (site, bus)
) WITH (site_column = site, time_column = sampled_at, valid_for = '2s');

CREATE TABLE tie_flow (
    site integer, line integer, mw double precision, sampled_at timestamptz,
    PRIMARY KEY (site, line)
) WITH (site_column = site, time_column = sampled_at, valid_for = '2s');

CREATE TABLE line_setting (
    site integer, line integer, pickup_mw double precision, time_dial double precision,
    criticality integer, PRIMARY KEY (site, line)
) WITH (site_column = site);

-- An actuator follows these tables.
CREATE TABLE breaker (
    site integer, line integer, is_open boolean, is_backup_open boolean, PRIMARY KEY (site, line)
) WITH (site_column = site);

CREATE TABLE load_relief (
    site integer PRIMARY KEY, shed_mw bigint NOT NULL
) WITH (site_column = site);

CREATE PROCEDURE shed_block(p_site integer, p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE load_relief SET shed_mw = shed_mw + p_mw WHERE site = p_site;
END $$;

INSERT INTO line_setting VALUES (0, 1, 1000, 0.05, 14);
INSERT INTO breaker VALUES (0, 1, false, false);
INSERT INTO load_relief VALUES (0, 0), (1, 0), (2, 0);
