-- The objects that time_interfaces.py and firmdb-time-client use.
CREATE TABLE timing_row (
    site integer, id bigint, amount bigint, note text, PRIMARY KEY (site, id)
) WITH (site_column = site);

CREATE TABLE timing_reading (
    site integer, id bigint, value double precision, sampled_at timestamptz, PRIMARY KEY (site, id)
) WITH (site_column = site, time_column = sampled_at, valid_for = '30s');

CREATE PROCEDURE timing_add(p_id bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE timing_row SET amount = amount + 1 WHERE site = 0 AND id = p_id;
END $$;
