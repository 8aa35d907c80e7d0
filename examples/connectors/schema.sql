-- Under-frequency tripping from phasor measurement units to MQTT breakers.
CREATE TABLE phasor (
    site integer, unit integer, sampled_at timestamptz, hz float8, rocof float8,
    va float8, va_deg float8, vb float8, vb_deg float8, vc float8, vc_deg float8,
    v1 float8, v1_deg float8, ia float8, ia_deg float8, ib float8, ib_deg float8,
    ic float8, ic_deg float8, i1 float8, i1_deg float8, mw float8, mvar float8,
    PRIMARY KEY (site, unit)
) WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');

CREATE TABLE breaker_position (
    site integer, breaker integer, is_closed boolean, sampled_at timestamptz,
    PRIMARY KEY (site, breaker)
) WITH (site_column = site, time_column = sampled_at, valid_for = '10s');

CREATE TABLE breaker_command (
    site integer, breaker integer, is_open boolean, sampled_at timestamptz,
    PRIMARY KEY (site, breaker)
) WITH (site_column = site);

CREATE PROCEDURE open_breaker(p_site integer, p_breaker integer, p_sampled_at timestamptz)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO breaker_command VALUES (p_site, p_breaker, true, p_sampled_at)
    ON CONFLICT (site, breaker) DO UPDATE SET is_open = true, sampled_at = p_sampled_at;
END $$;

CREATE RULE under_frequency AS ON UPDATE TO phasor WHERE NEW.hz < 59.5
DO ALSO SELECT trigger_transaction(open_breaker(NEW.site, NEW.unit, NEW.sampled_at),
    criticality => 15, deadline => '200ms');
