-- One rule for each protection scheme, each on its own sensor. check_schemes.py models them.
-- `level` is 0 (normal), 1 (within the hysteresis band) or 2 (above the threshold).
CREATE TABLE audit_signal (
    site integer, id integer, sample integer, level integer, sampled_at timestamptz,
    PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_ID, time_column = sampled_at, valid_for = 'LONG_VALIDITY');

-- Numbers the commits of one rule for one sensor.
CREATE TABLE audit_counter (site integer, scheme text, total integer, PRIMARY KEY (site, scheme))
WITH (site_column = site SPLIT_BY_SCHEME);

CREATE TABLE audit_action (
    site integer, id text, scheme text, sample integer, commit_index integer, PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_TEXT_ID);

-- The audit reads p_old_sample from the outcome's arguments.
CREATE PROCEDURE audit_act(p_site integer, p_scheme text, p_sample integer, p_old_sample integer)
LANGUAGE plpgsql AS $$
DECLARE new_total integer;
BEGIN
    UPDATE audit_counter SET total = total + 1
    WHERE site = (p_site + 1) % SITE_COUNT AND scheme = p_scheme RETURNING total INTO new_total;
    INSERT INTO audit_action VALUES (p_site, transaction_id(), p_scheme, p_sample, new_total);
END $$;

CREATE PROCEDURE audit_trigger_action(p_site integer, p_scheme text, p_sample integer,
    p_old_sample integer) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(audit_act(p_site, p_scheme, p_sample, p_old_sample),
        coupling => 'sequential', site => (p_site + p_sample % 3) % SITE_COUNT);
END $$;

CREATE RULE audit_pickup AS ON UPDATE TO audit_signal WHERE NEW.id = 0 AND NEW.level > 1
DO ALSO SELECT trigger_transaction(audit_act(NEW.site, 'pickup', NEW.sample, NULL),
    criticality => 15, deadline => '300ms', repeat => 'once', pickup_delay => 'PICKUP_DELAY');

CREATE RULE audit_previous AS ON UPDATE TO audit_signal WHERE NEW.id = 1 AND NEW.level <> OLD.level
DO ALSO SELECT trigger_transaction(
    audit_trigger_action(NEW.site, 'previous', NEW.sample, OLD.sample),
    criticality => 15, deadline => '300ms', repeat => '1us');

CREATE RULE audit_hysteresis AS ON UPDATE TO audit_signal WHERE NEW.id = 2 AND NEW.level > 1
DO ALSO SELECT trigger_transaction(audit_act(NEW.site, 'hysteresis', NEW.sample, NULL),
    criticality => 15, deadline => '300ms', repeat => 'once', reset_when => NEW.level < 1);

CREATE RULE audit_shadow AS ON UPDATE TO audit_signal WHERE NEW.id = 3 AND NEW.level > 1
DO ALSO SELECT trigger_transaction(audit_trigger_action(NEW.site, 'shadow', NEW.sample, NULL),
    criticality => 15, deadline => '300ms', repeat => 'once', shadow => true);

-- Sites 2n and 2n + 1 share a hold-off.
CREATE RULE audit_hold_off AS ON UPDATE TO audit_signal WHERE NEW.id = 4 AND NEW.level > 1
DO ALSO SELECT trigger_transaction(audit_act(NEW.site, 'hold_off', NEW.sample, NULL),
    criticality => 15, deadline => '300ms', repeat => 'once', hold_off => 'HOLD_OFF',
    hold_off_group => 'pair', hold_off_site => NEW.site - NEW.site % 2);

CREATE RULE audit_arming AS ON UPDATE TO audit_signal WHERE NEW.id = 5 AND NEW.level > 1
DO ALSO SELECT trigger_transaction(audit_act(NEW.site, 'arming', NEW.sample, NULL),
    criticality => 15, deadline => '300ms', repeat => '1us');

-- Unlike audit_expiry, these two rules must stop. A sample's timestamp identifies the silence after it.
CREATE TABLE audit_silence (
    site integer, id text, sensor integer, sampled_at timestamptz, PRIMARY KEY (site, id)
) WITH (site_column = site);

CREATE PROCEDURE audit_report_silence(p_site integer, p_sensor integer, p_sampled_at timestamptz)
LANGUAGE plpgsql AS $$
BEGIN
    NULL;
END $$;

CREATE PROCEDURE audit_write_silence(p_site integer, p_sensor integer, p_sampled_at timestamptz)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_silence VALUES (p_site, transaction_id(), p_sensor, p_sampled_at);
END $$;

CREATE RULE audit_expiry_once AS ON DELETE TO audit_sensor
DO ALSO SELECT trigger_transaction(audit_report_silence(OLD.site, OLD.id, OLD.sampled_at),
    repeat => 'once');

CREATE RULE audit_expiry_write AS ON DELETE TO audit_sensor
DO ALSO SELECT trigger_transaction(audit_write_silence(OLD.site, OLD.id, OLD.sampled_at));

GRANT SELECT ON audit_counter TO audit_subscriber;
GRANT EXECUTE ON PROCEDURE audit_act, audit_trigger_action, audit_report_silence
TO audit_subscriber;
