-- Statements that run in order on FirmDB and on PostgreSQL. Blank lines separate them.
SELECT * FROM bus JOIN line USING (id, site) ORDER BY 1, 2

SELECT site, b.*, l.site FROM bus b LEFT JOIN line l USING (site, id) ORDER BY 1, id

SELECT * FROM bus JOIN line USING (site, id) LEFT JOIN meter USING (site, id) ORDER BY 1, 2

SELECT * FROM bus NATURAL JOIN report ORDER BY 1, 2

SELECT count(*), sum(b.n * l.n) FROM bus b CROSS JOIN line l

SELECT count(*) FROM (SELECT b.id, b.label FROM bus b JOIN line USING (site, id) ORDER BY 2) s

SELECT count(*) FROM (SELECT DISTINCT n FROM bus) s

SELECT count(*) FROM (SELECT max(n) FROM bus) s

SELECT count(*) FROM (SELECT * FROM (SELECT n FROM bus LIMIT 5 OFFSET 15) a WHERE true) b

SELECT count(*) FROM (SELECT 1 WHERE false) s

SELECT count(*) FILTER (WHERE id > 1), sum(id) FROM (SELECT n AS id FROM bus) s

SELECT * FROM (SELECT site, count(*), avg(n) FROM bus GROUP BY 1) s (a, b) WHERE b > 5 ORDER BY 1

SELECT total / 4, (SELECT total / 8) FROM (SELECT sum(id::bigint) AS total FROM bus) s

SELECT * FROM (SELECT site, id FROM bus ORDER BY ratio, 1, 2 LIMIT 4) s LEFT JOIN line USING (site, id)
ORDER BY 1, 2

SELECT b.site, b.id, s.total FROM bus b
LEFT JOIN (SELECT peer_site, sum(n) AS total FROM line GROUP BY 1) s ON s.peer_site = b.site AND total > id
ORDER BY 1, 2

SELECT * FROM (SELECT 1 AS x, 'a' AS y) a, (SELECT DISTINCT label FROM bus) b WHERE y <> label ORDER BY 3

SELECT site, id, (SELECT max(s.n) FROM meter m JOIN
    (SELECT id, n + b.id AS n FROM line WHERE site = b.site) s USING (id))
FROM bus b ORDER BY 1, 2

SELECT x FROM (SELECT (SELECT max(n) FROM line WHERE site = b.site) AS x FROM bus b) s ORDER BY 1

SELECT b.label, l.label, m.n FROM bus b, line l LEFT JOIN meter m USING (site, id)
WHERE l.site = b.peer_site AND l.id = b.peer_id ORDER BY b.site, b.id

SELECT count(*) FROM bus b JOIN (line l LEFT JOIN meter m USING (site, id)) ON b.n = m.n

SELECT count(*) FROM bus b JOIN line l ON b.label = l.label AND b.ratio = l.n

SELECT b.site, b.id, b.label, count(l.id) FROM bus b
LEFT JOIN line l ON l.peer_site = b.site AND l.peer_id = b.id GROUP BY b.site, b.id ORDER BY 1, 2

SELECT b.id, l.n FROM bus b JOIN line l USING (site, id) ORDER BY b.site, 1 FOR UPDATE

SELECT (SELECT max(label) FROM bus), EXISTS (SELECT FROM bus WHERE n > 99), (SELECT 1 AS one),
    (SELECT n FROM bus WHERE site = 0 AND id = 99), 1 = ANY (SELECT n FROM bus)

SELECT (SELECT n FROM bus)

SELECT NULL::int IN (SELECT n FROM bus WHERE false), 99 IN (SELECT n FROM bus),
    2.0 IN (SELECT id FROM bus), '3' IN (SELECT id FROM bus)

SELECT id FROM bus WHERE site = (SELECT min(site) FROM line) ORDER BY 1
LIMIT (SELECT count(DISTINCT site) FROM line)

SELECT site, (SELECT sum(n) FROM line WHERE site = bus.site) FROM bus GROUP BY site
HAVING count(*) > (SELECT min(id) FROM meter WHERE site = bus.site) ORDER BY 1

SELECT DISTINCT label, ratio * 0 FROM bus ORDER BY 1, 2

SELECT DISTINCT count(*) FROM bus GROUP BY n ORDER BY count(*)

SELECT count(DISTINCT round(n / 2.0, id)), count(DISTINCT label), avg(DISTINCT n)::text,
    count(*) FILTER (WHERE n > 2) FROM bus

INSERT INTO report SELECT site, id, sum(n), '2025-01-02 03:04:05+00' FROM bus GROUP BY site, id

INSERT INTO report (id, site) SELECT id + 100, site FROM report ORDER BY 2, 1 LIMIT 4 RETURNING *

INSERT INTO report SELECT site, id FROM bus

INSERT INTO report SELECT site, id, ratio, NULL FROM line ON CONFLICT DO NOTHING

INSERT INTO report SELECT site, id, n FROM meter ON CONFLICT (site, id)
DO UPDATE SET total = excluded.total + (SELECT max(total) FROM report)

INSERT INTO report VALUES (0, 200, (SELECT count(*) FROM report)), (0, 201, (SELECT count(*) FROM report))
RETURNING total, (SELECT max(id) FROM report)

UPDATE report r SET total = (SELECT total FROM report WHERE site = r.site AND id = r.id - 1)

UPDATE report SET total = total + (SELECT count(*) FROM bus) WHERE site = 0 AND id = 201

SELECT * FROM report ORDER BY 1, 2

DELETE FROM report r WHERE EXISTS (SELECT FROM report WHERE site = r.site AND id = r.id - 1)

SELECT * FROM bus NATURAL JOIN report ORDER BY 1, 2

CREATE PROCEDURE summarize(p_site int, OUT summary text) LANGUAGE plpgsql AS $$
DECLARE pair record; highest int := (SELECT max(n) FROM bus WHERE site = p_site); stored bigint;
BEGIN
    summary := highest;
    FOR pair IN SELECT b.id, l.label FROM bus b LEFT JOIN line l USING (site, id)
                WHERE site = p_site ORDER BY 1 LOOP
        IF NOT EXISTS (SELECT FROM report WHERE site = p_site AND id = 300) THEN
            INSERT INTO report SELECT p_site, 300, count(DISTINCT n) FROM line WHERE n < highest;
        END IF;
        UPDATE report SET total = total + (SELECT count(*) FROM meter WHERE id = pair.id)
        WHERE site = p_site AND id = 300 RETURNING total INTO stored;
        summary := summary || coalesce(pair.label, '-') ||
            (SELECT sum(total) + stored FROM report WHERE id = 300);
    END LOOP;
END $$

CALL summarize(1, NULL)

CALL summarize(1, NULL)

CALL summarize(2, NULL)

SELECT * FROM report ORDER BY 1, 2

SELECT ARRAY[1, NULL, 3]::text, ARRAY['a b', '', 'null', 'x"\', NULL]::text, ARRAY[true]::text, ARRAY[]::int[]::text

SELECT ' { 1 , "2", null } '::int[]::text, '{1.5,-0,1e100,NaN}'::float8[]::text, '{a b , \,c,"{}", N\ULL}'::text[]::text

SELECT '{1s,90min}'::interval[]::text, '{"2027-01-02 03:04:05+01"}'::timestamptz[]::text, '{}'::text[]::text

SELECT '{1,}'::int[]::text

SELECT '{a"b}'::text[]::text

SELECT '{70000}'::int[]::smallint[]::text

SELECT (ARRAY[1] || 2 || ARRAY[3::bigint] || '{4}' || NULL::int)::text, (0 || NULL::int[])::text, (NULL::int[] || '{}')::text

SELECT ('{}'::int[] || NULL::int[])::text, (NULL::int[] || NULL::int[])::text, ('{}'::text[] || ARRAY['a'])::text

SELECT cardinality('{}'::int[]), cardinality(NULL::int[]), cardinality(ARRAY['a,b', NULL]), ARRAY[1, 2] = '{1, 2}', ARRAY[1] <> ARRAY[2]

SELECT ARRAY[0.0] = ARRAY[-0.0], ARRAY[1.0] = ARRAY[1.00], ARRAY[1.50] <> '{1.5}', 1.0 = ANY (ARRAY[1.00, 2]), '{NaN,NULL}'::float8[] = '{nan,NULL}', '{-NaN}'::float8[] = '{NaN}'

SELECT 'NaN'::float8 = ANY ('{NaN}'), 'inf'::float8 * ratio = ANY ('{NaN,Infinity}'), ARRAY['inf'::float8 * ratio] = '{NaN}', -ratio <> ALL ('{0}') FROM bus ORDER BY site, id

SELECT '{1 day}'::interval[] = '{24:00:00}', '{"2020-01-01 01:00+01"}'::timestamptz[] = '{"2020-01-01 00:00+00"}', '{-0,+1}'::int[] = '{0,01}', '{yes}'::boolean[] = '{t}', ARRAY['-0'] = ARRAY['0']

SELECT ARRAY[-ratio] = ARRAY[ratio], ARRAY[-ratio] IS DISTINCT FROM '{0}', ARRAY[-ratio] IN ('{0}', '{-2}'), nullif(ARRAY[-ratio], '{0}')::text, CASE ARRAY[-ratio] WHEN ARRAY[ratio] THEN 1 END FROM bus ORDER BY site, id

SELECT (n + 9007199254740992.0) = ANY ('{9007199254740992,9007199254740996}'::bigint[]), (n * 0.50) = ANY ('{0,1,NULL}'::int[]) FROM bus ORDER BY site, id

SELECT count(DISTINCT ARRAY[ratio * 0]), count(*) FILTER (WHERE ARRAY[-ratio] IN (SELECT ARRAY[l.ratio] FROM line l)) FROM bus

SELECT count(*) FROM (SELECT DISTINCT ARRAY[ratio * 0] FROM bus) zeros

SELECT count(*) FROM bus GROUP BY ARRAY[ratio * 0] ORDER BY 1

SELECT count(*) FROM (SELECT ARRAY[-ratio] AS a FROM bus) b JOIN (SELECT ARRAY[ratio] AS a FROM line) l USING (a)

SELECT id, (ARRAY['a', 'b,c', NULL, 'd'])[id], (ARRAY[ratio, n])[n] FROM bus ORDER BY site, id

SELECT n = ANY ('{1,2}'), n = ANY ('{1,NULL}'), n = ANY ('{}'), n = ANY (NULL::int[]), n <> ALL ('{1,2}'), n <> ALL ('{1,NULL}') FROM bus ORDER BY site, id

SELECT label = ANY ('{a,""}'), ratio = ANY ('{-0,2.5}'), ratio = ANY ('{2}'::int[]), n = ANY ('{2,2.5}'::float8[]), n = ANY (ARRAY[id, 3]) FROM bus ORDER BY site, id

SELECT site, id FROM bus WHERE site = ANY ('{0,2,2,9}') AND id = ANY ('{1,3,5,NULL}') ORDER BY 1, 2

SELECT site, id FROM bus WHERE id = ANY ('{1,3,5}') AND id = ANY ('{3,5,7}') OR site = 1 AND id = ANY ('{}') ORDER BY 1, 2

SELECT site, id FROM bus WHERE site = 1 AND id = ANY ('{7,1,3,5,2}') ORDER BY id LIMIT 2

SELECT site, id FROM bus WHERE site = 0 AND id = ANY ((SELECT array_agg(n) FROM line)::int[]) ORDER BY id

SELECT b.site, b.id, l.id FROM bus b LEFT JOIN line l ON l.site = b.site AND l.id = ANY (ARRAY[b.n] || b.id) ORDER BY 1, 2, 3

SELECT array_agg(label)::text, (array_agg(ratio) FILTER (WHERE id > 2))::text, cardinality(array_agg(DISTINCT n)) FROM (SELECT * FROM bus ORDER BY site, id) s

SELECT site, cardinality(array_agg(1)), 3 = ANY (array_agg(n)) FROM bus GROUP BY site ORDER BY 1

SELECT array_agg(n)::text FROM bus WHERE false

SELECT * FROM unnest(ARRAY[1, 2, 3], '{a,b}'::text[]) WITH ORDINALITY ORDER BY 3

SELECT x, label FROM unnest('{0,1,1,NULL}'::int[]) x LEFT JOIN bus ON site = 1 AND id = x ORDER BY 1, 2

SELECT count(*) FROM unnest(NULL::int[])

SELECT site, id, 2 IN (SELECT unnest(ARRAY[n, id])), (SELECT sum(x) FROM unnest(ARRAY[n, id]) x) FROM bus ORDER BY 1, 2

UPDATE bus SET n = n + 1 WHERE site = ANY ('{0,1}') AND id = ANY ('{1,2,2,3}')

DELETE FROM line WHERE site = 2 AND id = ANY ('{1,2,3}')

SELECT sum(n), (SELECT count(*) FROM line) FROM bus

SELECT site, round(stddev(ratio)::numeric, 9)::text, round(regr_slope(n, id)::numeric, 9)::text, round(stddev(n)::numeric, 9)::text FROM bus GROUP BY site ORDER BY 1

SELECT count(*) FROM (SELECT unnest('{4,5,6}'::int[])) a

SELECT count(*) FROM (SELECT unnest('{}'::int[])) a

SELECT (array_agg(total))[1] / 16, (ARRAY[1, max(total)])[2] / 16 FROM (SELECT sum(8::bigint) AS total) s

SELECT (SELECT max(x) FROM unnest(ARRAY[total, 1]) AS x) / 16 FROM (SELECT sum(8::bigint) AS total) s

SELECT stddev(ns), stddev(DISTINCT ns * 0.5)
FROM unnest('{1741078800000000001,1741078800000000031,1741078800000000061}'::bigint[]) AS ns

SELECT stddev(DISTINCT mw) FROM unnest('{0,-0,1,-1}'::float8[]) AS mw

SELECT site, id FROM bus WHERE site::bigint = ANY ('{0,1.5,2}'::float8[]) AND id = ANY ('{1,2.0,2.5}'::float8[])
ORDER BY 1, 2
