-- Sheds when the frequency falls by more than 1 Hz/s, by a least-squares fit of the last 250 ms.
CREATE RULE rate_of_change AS ON UPDATE TO bus_frequency WHERE window_slope(NEW.hz, '250ms') < -1
DO ALSO SELECT trigger_transaction(shed_block(NEW.site, 50), criticality => 15,
    reset_when => window_slope(NEW.hz, '250ms') > -0.2);
