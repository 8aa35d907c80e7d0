-- A fast feed. Sensor 0 has windows, 1 delayed steps and 2 retries. check_flows.py models them.
CREATE TABLE audit_flow (
    site integer, id integer, number integer, value float8, episode integer, sampled_at timestamptz,
    PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_ID, time_column = sampled_at, valid_for = 'VALID_FOR',
        history = '5s');

-- The audit reads the values from the outcome's arguments.
CREATE PROCEDURE audit_report_window(p_site integer, p_number integer, p_avg float8, p_min float8,
    p_max float8, p_slope float8, p_integral float8) LANGUAGE plpgsql AS $$
BEGIN
    NULL;
END $$;

CREATE RULE audit_window AS ON UPDATE TO audit_flow
WHERE NEW.id = 0 AND NEW.number % WINDOW_PERIOD = 0 AND window_avg(NEW.value, 'WINDOW_LENGTH') > 0
DO ALSO SELECT trigger_transaction(
    audit_report_window(NEW.site, NEW.number, window_avg(NEW.value, 'WINDOW_LENGTH'),
        window_min(NEW.value, 'WINDOW_LENGTH'), window_max(NEW.value, 'WINDOW_LENGTH'),
        window_slope(NEW.value, 'WINDOW_LENGTH'), window_integral(NEW.value, 'WINDOW_LENGTH')),
    criticality => 12, repeat => '1us');

CREATE TABLE audit_step (
    site integer, id text, sensor_site integer, number integer, depth integer,
    event_time timestamptz, PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_TEXT_ID);

-- Depth 0 schedules depth 1, which schedules depth 2. Every second chain moves between sites.
CREATE PROCEDURE audit_run_step(p_site integer, p_number integer, p_depth integer)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_step VALUES ((p_site + p_depth) % SITE_COUNT, transaction_id(), p_site,
                                   p_number, p_depth, event_time());
    IF p_depth < 2 THEN
        PERFORM trigger_transaction(audit_run_step(p_site, p_number, p_depth + 1),
            delay => CASE WHEN p_depth = 0 THEN interval 'SHORT_DELAY' ELSE interval 'LONG_DELAY' END,
            site => (p_site + p_number / STEP_PERIOD % 2 * (p_depth + 1)) % SITE_COUNT);
    END IF;
END $$;

CREATE RULE audit_step_chain AS ON UPDATE TO audit_flow
WHERE NEW.id = 1 AND NEW.number % STEP_PERIOD = 0
DO ALSO SELECT trigger_transaction(audit_run_step(NEW.site, NEW.number, 0),
    criticality => 12, repeat => '1us');

CREATE RULE audit_delayed_action AS ON UPDATE TO audit_flow
WHERE NEW.id = 1 AND NEW.number % STEP_PERIOD = 1
DO ALSO SELECT trigger_transaction(audit_run_step(NEW.site, NEW.number, 2),
    criticality => 12, repeat => '1us', delay => 'LONG_DELAY');

CREATE TABLE audit_shedding (
    site integer, id text, sensor_site integer, episode integer, feeder integer, number integer,
    PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_TEXT_ID);

CREATE PROCEDURE audit_shed(p_site integer, p_episode integer, p_feeder integer, p_number integer,
    p_fails boolean) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_shedding VALUES ((p_site + p_feeder) % SITE_COUNT, transaction_id(), p_site,
                                       p_episode, p_feeder, p_number);
    IF p_fails THEN
        RAISE EXCEPTION 'the feeder does not open';
    END IF;
END $$;

-- Each sample selects other feeders, and other children fail.
CREATE PROCEDURE audit_select_feeders(p_site integer, p_episode integer, p_number integer)
LANGUAGE plpgsql AS $$
DECLARE feeder integer;
BEGIN
    FOR rank IN 0..SELECTED_FEEDER_COUNT - 1 LOOP
        feeder := (p_number + rank) % ALL_FEEDER_COUNT;
        PERFORM trigger_transaction(
            audit_shed(p_site, p_episode, feeder, p_number, (p_number + feeder) % 3 > 0),
            site => (p_site + feeder / 2) % SITE_COUNT, idempotency_key => p_episode || '/' || feeder,
            contingency => audit_shed(p_site, p_episode, feeder, p_number, p_number % 7 > 0));
    END LOOP;
END $$;

CREATE RULE audit_shedding AS ON UPDATE TO audit_flow WHERE NEW.id = 2 AND NEW.episode > 0
DO ALSO SELECT trigger_transaction(audit_select_feeders(NEW.site, NEW.episode, NEW.number),
    criticality => 12);

GRANT EXECUTE ON PROCEDURE audit_report_window, audit_run_step, audit_shed, audit_select_feeders
TO audit_subscriber;
