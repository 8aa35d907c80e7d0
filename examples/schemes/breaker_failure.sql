-- Opens a faulted line's breaker. If the line still carries power 150 ms after the fault's first
-- sample, the breaker has failed, and the backup breakers open. The first sample from that time on
-- decides, however late it arrives. A step reports a line that has sent no such sample.
CREATE TABLE breaker_check (
    site integer, line integer, due_at timestamptz, PRIMARY KEY (site, line)
) WITH (site_column = site);

CREATE PROCEDURE check_breaker(p_site integer, p_line integer, p_mw double precision)
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM breaker_check WHERE site = p_site AND line = p_line;
    IF FOUND AND p_mw > 50 THEN
        UPDATE breaker SET is_backup_open = true WHERE site = p_site AND line = p_line;
    END IF;
END $$;

CREATE PROCEDURE require_check(p_site integer, p_line integer, p_due_at timestamptz)
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM breaker_check WHERE site = p_site AND line = p_line AND due_at = p_due_at) THEN
        RAISE EXCEPTION 'no sample shows whether the breaker of line % has opened', p_line;
    END IF;
END $$;

CREATE PROCEDURE open_breaker(p_site integer, p_line integer) LANGUAGE plpgsql AS $$
DECLARE
    v_due_at timestamptz := event_time() + interval '150ms';
BEGIN
    UPDATE breaker SET is_open = true WHERE site = p_site AND line = p_line;
    INSERT INTO breaker_check VALUES (p_site, p_line, v_due_at)
    ON CONFLICT (site, line) DO UPDATE SET due_at = v_due_at;
    PERFORM trigger_transaction(require_check(p_site, p_line, v_due_at), delay => '3s');
END $$;

CREATE RULE line_fault AS ON UPDATE TO tie_flow WHERE NEW.mw > 3000
DO ALSO SELECT trigger_transaction(open_breaker(NEW.site, NEW.line), criticality => 15);

CREATE RULE breaker_failure AS ON UPDATE TO tie_flow
WHERE coalesce(NEW.sampled_at - (SELECT due_at FROM breaker_check WHERE site = NEW.site AND line = NEW.line)
    BETWEEN interval '0s' AND interval '2s', false)
DO ALSO SELECT trigger_transaction(check_breaker(NEW.site, NEW.line, NEW.mw), criticality => 15);
