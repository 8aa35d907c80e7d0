-- Opens a faulted line's breaker. If the line still carries power 150 ms after the fault's first
-- sample, the breaker has failed, and the backup breakers open.
CREATE PROCEDURE check_breaker(p_site integer, p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT mw FROM tie_flow WHERE site = p_site AND line = p_line) > 50 THEN
        UPDATE breaker SET is_backup_open = true WHERE site = p_site AND line = p_line;
    END IF;
END $$;

CREATE PROCEDURE open_breaker(p_site integer, p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE breaker SET is_open = true WHERE site = p_site AND line = p_line;
    PERFORM trigger_transaction(check_breaker(p_site, p_line), delay => '150ms');
END $$;

CREATE RULE line_fault AS ON UPDATE TO tie_flow WHERE NEW.mw > 3000
DO ALSO SELECT trigger_transaction(open_breaker(NEW.site, NEW.line), criticality => 15);
