-- Under-frequency shedding of 3,000 kW, lowest priority first. The feeders of a site that is down
-- are replaced by the next ones at the reachable sites. Every site's sensor sees the same frequency,
-- so feeders that are open already count toward the amount.

CREATE TABLE bus_frequency (
    site integer PRIMARY KEY, hz double precision, sampled_at timestamptz
) WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');

CREATE TABLE sheddable_feeder (
    site integer, id integer, priority integer NOT NULL, load_kw bigint NOT NULL,
    is_closed boolean NOT NULL DEFAULT true, PRIMARY KEY (site, id)
) WITH (site_column = site);

CREATE PROCEDURE shed_by_priority(p_kw bigint) LANGUAGE plpgsql AS $$
DECLARE candidate record; shed_kw bigint := 0;
BEGIN
    FOR candidate IN SELECT site, id, load_kw, is_closed FROM sheddable_feeder
                     WHERE is_reachable(site) ORDER BY is_closed, priority, site, id LOOP
        IF candidate.is_closed THEN
            UPDATE sheddable_feeder SET is_closed = false
            WHERE site = candidate.site AND id = candidate.id;
        END IF;
        shed_kw := shed_kw + candidate.load_kw;
        EXIT WHEN shed_kw >= p_kw;
    END LOOP;
END $$;

CREATE RULE underfrequency AS ON UPDATE TO bus_frequency WHERE NEW.hz < 59.3
DO ALSO SELECT trigger_transaction(shed_by_priority(3000), criticality => 15, deadline => '150ms');
