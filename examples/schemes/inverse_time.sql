-- One rule for all lines, with the settings of line_setting. A flow of M times pickup_mw sheds
-- after 80 * time_dial / (M^2 - 1) seconds, if that is under 10 s: an extremely inverse curve.
CREATE RULE inverse_time AS ON UPDATE TO tie_flow
WHERE window_integral(greatest((NEW.mw / (SELECT pickup_mw FROM line_setting
        WHERE site = NEW.site AND line = NEW.line)) ^ 2 - 1, 0), '10s')
    >= (SELECT 80 * time_dial FROM line_setting WHERE site = NEW.site AND line = NEW.line)
DO ALSO SELECT trigger_transaction(shed_block(NEW.site, 50),
    criticality => (SELECT criticality FROM line_setting WHERE site = NEW.site AND line = NEW.line));
