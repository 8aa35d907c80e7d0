-- Sheds when the voltage angle of bus 1 at site 0 leads that of bus 1 at site 1 by over 30 degrees.
-- Both angles rotate while the frequency is off nominal, so only samples of one frame compare.
CREATE TABLE bus_angle (
    site integer, bus integer, degrees double precision, sampled_at timestamptz,
    PRIMARY KEY (site, bus)
) WITH (site_column = site, time_column = sampled_at, valid_for = '500ms', history = '10s');

CREATE PROCEDURE check_angle() LANGUAGE plpgsql AS $$
DECLARE
    difference double precision;
BEGIN
    -- This waits for the frame of a stream that is late.
    SELECT sum(CASE site WHEN 0 THEN degrees ELSE -degrees END) INTO difference
    FROM bus_angle_history WHERE site IN (0, 1) AND bus = 1 AND sampled_at = event_time();
    IF atan2d(sind(difference), cosd(difference)) > 30 THEN
        PERFORM trigger_transaction(shed_block(1, 100));
    END IF;
END $$;

-- A sensor's samples do not fire while its check waits. So both ends fire, and the later one checks
-- every frame. They share a hold-off.
CREATE RULE angle_difference AS ON UPDATE TO bus_angle WHERE NEW.site IN (0, 1) AND NEW.bus = 1
DO ALSO SELECT trigger_transaction(check_angle(), criticality => 15, deadline => '300ms',
    hold_off => '10s', hold_off_group => 'angle', hold_off_site => 1);
