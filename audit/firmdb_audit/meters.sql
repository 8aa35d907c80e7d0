-- Every write stores its transaction's token, so the change stream names the writer of each version.
-- check_meters.py has a model of each procedure.
CREATE TABLE audit_meter (
    site integer, id integer, token text, total bigint NOT NULL,
    energy float8 NOT NULL CHECK (energy >= 0), level integer NOT NULL, stage integer NOT NULL,
    sample integer NOT NULL, PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_ID);

CREATE PROCEDURE audit_increment_totals(p_token text, p_site integer, p_id integer,
    q_site integer, q_id integer, p_amount integer, INOUT p_total bigint, INOUT q_total bigint)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE audit_meter SET token = p_token, total = total + p_amount
    WHERE site = p_site AND id = p_id RETURNING total INTO p_total;
    UPDATE audit_meter SET token = p_token, total = total - p_amount
    WHERE site = q_site AND id = q_id RETURNING total INTO q_total;
END $$;

CREATE PROCEDURE audit_transfer_energy(p_token text, p_site integer, p_id integer,
    q_site integer, q_id integer, p_amount float8, INOUT q_energy float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE audit_meter SET token = p_token, energy = energy - p_amount
    WHERE site = p_site AND id = p_id;
    UPDATE audit_meter SET token = p_token, energy = energy + p_amount
    WHERE site = q_site AND id = q_id RETURNING energy INTO q_energy;
END $$;

-- The first condition is on one row, and the second on two, which can be at different shards.
CREATE PROCEDURE audit_raise_levels(p_token text, p_site integer, p_id integer,
    q_site integer, q_id integer, p_amount integer, INOUT is_reset boolean) LANGUAGE plpgsql AS $$
DECLARE p_level integer; q_level integer;
BEGIN
    SELECT level INTO p_level FROM audit_meter WHERE site = p_site AND id = p_id;
    SELECT level INTO q_level FROM audit_meter WHERE site = q_site AND id = q_id;
    UPDATE audit_meter
    SET token = p_token, level = CASE WHEN p_level > 90 THEN 0 ELSE p_level + p_amount END
    WHERE site = p_site AND id = p_id;
    IF p_level + q_level > 120 THEN
        UPDATE audit_meter SET token = p_token, level = 0 WHERE site = q_site AND id = q_id;
        is_reset := true;
    ELSE
        UPDATE audit_meter SET token = p_token, level = level + 1 WHERE site = q_site AND id = q_id;
        is_reset := false;
    END IF;
END $$;

-- Moves rows into and out of the condition of a wide update, and keeps the number that match it.
CREATE PROCEDURE audit_swap_stages(p_token text, p_site integer, p_id integer,
    q_site integer, q_id integer, INOUT p_stage integer, INOUT q_stage integer)
LANGUAGE plpgsql AS $$
BEGIN
    SELECT stage INTO p_stage FROM audit_meter WHERE site = p_site AND id = p_id;
    SELECT stage INTO q_stage FROM audit_meter WHERE site = q_site AND id = q_id;
    UPDATE audit_meter SET token = p_token, stage = q_stage WHERE site = p_site AND id = p_id;
    UPDATE audit_meter SET token = p_token, stage = p_stage WHERE site = q_site AND id = q_id;
END $$;

-- A sensor that reports faster than a round trip selects the row at p_site.
CREATE PROCEDURE audit_store_sample(p_token text, p_site integer, q_site integer, q_id integer,
    INOUT p_number integer, INOUT p_sampled_at timestamptz) LANGUAGE plpgsql AS $$
BEGIN
    SELECT number, sampled_at INTO p_number, p_sampled_at FROM audit_flow
    WHERE site = (p_site + 1) % SITE_COUNT AND id = 0;
    UPDATE audit_meter SET token = p_token, sample = p_number
    WHERE site = p_site AND id = p_number % HOT_METER_COUNT;
    UPDATE audit_meter SET token = p_token, total = total + p_number
    WHERE site = q_site AND id = q_id;
END $$;

CREATE PROCEDURE audit_report_crossing(p_site integer, p_id integer, p_token text, p_column text)
LANGUAGE plpgsql AS $$
BEGIN
    NULL;
END $$;

-- A writer predicts these conditions. They change its path, so half of the runs drop them.
CREATE RULE audit_total_crossing AS ON UPDATE TO audit_meter
WHERE NEW.id < HOT_METER_COUNT AND NEW.total >= 0 AND OLD.total < 0
DO ALSO SELECT trigger_transaction(audit_report_crossing(NEW.site, NEW.id, NEW.token, 'total'));

CREATE RULE audit_energy_crossing AS ON UPDATE TO audit_meter
WHERE NEW.id < HOT_METER_COUNT AND NEW.energy >= 80 AND OLD.energy < 80
DO ALSO SELECT trigger_transaction(audit_report_crossing(NEW.site, NEW.id, NEW.token, 'energy'));

GRANT SELECT ON audit_meter TO audit_subscriber;
GRANT EXECUTE ON PROCEDURE audit_report_crossing TO audit_subscriber;
