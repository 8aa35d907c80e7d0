-- The three kinds of protective action, each as straight-line code and as a loop over plan rows,
-- and a check of eight readings.
CREATE TABLE account (
    site integer, id integer, used bigint NOT NULL DEFAULT 0, lim bigint NOT NULL DEFAULT 10,
    balance bigint NOT NULL DEFAULT 5, writer text, payload text, PRIMARY KEY (site, id)
) WITH (site_column = site);

CREATE TABLE plan (
    site integer, action integer, step integer, key_site integer, key_id integer,
    PRIMARY KEY (site, action, step)
) WITH (site_column = site);

CREATE TABLE sensor (
    site integer, id integer, value integer, sampled_at timestamptz, payload text,
    PRIMARY KEY (site, id)
) WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');

CREATE PROCEDURE blind_set(k integer, n bigint, w text) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE account SET writer = w, payload = repeat('x', 64) WHERE site = 0 AND id = k;
    UPDATE account SET writer = w, payload = repeat('x', 64) WHERE site = 1 AND id = k;
    UPDATE account SET writer = w, payload = repeat('x', 64) WHERE site = 2 AND id = k;
    UPDATE account SET writer = w, payload = repeat('x', 64) WHERE site = 3 AND id = k;
END $$;

CREATE PROCEDURE guarded_update(k integer, n bigint, w text) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE account SET used = used + n, writer = w WHERE site = 0 AND id = k AND used + n <= lim;
    IF NOT FOUND THEN RAISE EXCEPTION 'guard failed'; END IF;
    UPDATE account SET used = used + n, writer = w WHERE site = 1 AND id = k AND used + n <= lim;
    IF NOT FOUND THEN RAISE EXCEPTION 'guard failed'; END IF;
    UPDATE account SET used = used + n, writer = w WHERE site = 2 AND id = k AND used + n <= lim;
    IF NOT FOUND THEN RAISE EXCEPTION 'guard failed'; END IF;
    UPDATE account SET used = used + n, writer = w WHERE site = 3 AND id = k AND used + n <= lim;
    IF NOT FOUND THEN RAISE EXCEPTION 'guard failed'; END IF;
END $$;

CREATE PROCEDURE transfer(k integer, n bigint, w text) LANGUAGE plpgsql AS $$
DECLARE total bigint;
BEGIN
    UPDATE account SET balance = balance + 3 * n, writer = w WHERE site = 0 AND id = k;
    UPDATE account SET balance = balance - n, writer = w WHERE site = 1 AND id = k;
    UPDATE account SET balance = balance - n, writer = w WHERE site = 2 AND id = k;
    UPDATE account SET balance = balance - n, writer = w WHERE site = 3 AND id = k;
    SELECT sum(balance) INTO total FROM account WHERE (site, id) IN ((1, k), (2, k), (3, k));
    IF total < 0 THEN RAISE EXCEPTION 'guard failed'; END IF;
END $$;

CREATE PROCEDURE planned_blind_set(k integer, n bigint, w text) LANGUAGE plpgsql AS $$
DECLARE entry record;
BEGIN
    FOR entry IN SELECT * FROM plan WHERE site = 0 AND action = k LOOP
        UPDATE account SET writer = w, payload = repeat('x', 64)
        WHERE site = entry.key_site AND id = entry.key_id;
    END LOOP;
END $$;

CREATE PROCEDURE planned_guarded_update(k integer, n bigint, w text) LANGUAGE plpgsql AS $$
DECLARE entry record; slack bigint;
BEGIN
    FOR entry IN SELECT * FROM plan WHERE site = 0 AND action = k LOOP
        UPDATE account SET used = used + n, writer = w
        WHERE site = entry.key_site AND id = entry.key_id RETURNING lim - used INTO slack;
        IF slack < 0 THEN RAISE EXCEPTION 'guard failed'; END IF;
    END LOOP;
END $$;

CREATE PROCEDURE planned_transfer(k integer, n bigint, w text) LANGUAGE plpgsql AS $$
DECLARE entry record; remaining bigint; total bigint := 0;
BEGIN
    FOR entry IN SELECT * FROM plan WHERE site = 0 AND action = k LOOP
        UPDATE account SET balance = balance + CASE entry.step WHEN 0 THEN 3 * n ELSE -n END, writer = w
        WHERE site = entry.key_site AND id = entry.key_id RETURNING balance INTO remaining;
        IF entry.step > 0 THEN total := total + remaining; END IF;
    END LOOP;
    IF total < 0 THEN RAISE EXCEPTION 'guard failed'; END IF;
END $$;

CREATE PROCEDURE check_sensors(k integer, n bigint, w text) LANGUAGE plpgsql AS $$
DECLARE sample integer; total bigint := 0;
BEGIN
    FOR index IN 0..7 LOOP
        SELECT value INTO sample FROM sensor WHERE site = index AND id = k;
        total := total + sample;
    END LOOP;
    IF total > 1000 THEN
        PERFORM trigger_transaction(transfer(k, n, w), criticality => 15, deadline => '80ms');
    END IF;
END $$;
