-- schema.py substitutes the placeholders, such as SITE_COUNT, in this file and the other scripts.

-- A list is one row, at site id % SITE_COUNT or the next one. Its items are unique tokens, so its
-- final value gives the order of its versions.
CREATE TABLE audit_list (site integer, id integer, items text, PRIMARY KEY (site, id))
WITH (site_column = site SPLIT_BY_ID);

CREATE PROCEDURE audit_read(p_id integer, INOUT p_items text, INOUT p_site integer)
LANGUAGE plpgsql AS $$
BEGIN
    SELECT items, site INTO p_items, p_site FROM audit_list
    WHERE site IN (p_id % SITE_COUNT, (p_id + 1) % SITE_COUNT) AND id = p_id;
END $$;

CREATE PROCEDURE audit_append(p_id integer, p_token text, p_move boolean, INOUT p_items text)
LANGUAGE plpgsql AS $$
DECLARE old_site integer;
BEGIN
    CALL audit_read(p_id, p_items, old_site);
    IF old_site IS NULL THEN
        INSERT INTO audit_list VALUES (p_id % SITE_COUNT, p_id, p_token);
    ELSIF p_move THEN
        DELETE FROM audit_list WHERE site = old_site AND id = p_id;
        INSERT INTO audit_list VALUES (p_id % SITE_COUNT + (p_id + 1) % SITE_COUNT - old_site,
                                       p_id, p_items || ' ' || p_token);
    ELSE
        UPDATE audit_list SET items = p_items || ' ' || p_token WHERE site = old_site AND id = p_id;
    END IF;
END $$;

-- Reads one list and appends to one or two others, which is the shape of write skew.
CREATE PROCEDURE audit_update(p_token text, p_move boolean, p_read integer, p_first integer,
    p_second integer, INOUT read_items text, INOUT first_items text, INOUT second_items text)
LANGUAGE plpgsql AS $$
DECLARE read_site integer;
BEGIN
    CALL audit_read(p_read, read_items, read_site);
    CALL audit_append(p_first, p_token, p_move, first_items);
    IF p_second IS NOT NULL THEN
        CALL audit_append(p_second, p_token, false, second_items);
    END IF;
END $$;

-- An account has a row at site `id` and one at the next site. Their sum must not be negative.
CREATE TABLE audit_account (
    site integer, id integer, balance bigint NOT NULL, PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_ID);

-- A transaction leaves one receipt at each of two sites, without reading.
CREATE TABLE audit_receipt (site integer, id text, token text, PRIMARY KEY (site, id))
WITH (site_column = site SPLIT_BY_TEXT_ID);

CREATE PROCEDURE audit_write_receipts(p_site integer, p_token text) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_receipt
    VALUES (p_site % SITE_COUNT, transaction_id() || ' ' || p_token, p_token),
           ((p_site + 1) % SITE_COUNT, transaction_id() || ' ' || p_token, p_token)
    ON CONFLICT (site, id) DO UPDATE SET token = excluded.token;
END $$;

CREATE PROCEDURE audit_transfer(p_token text, p_amount bigint, p_from_site integer, p_from integer,
    p_to_site integer, p_to integer) LANGUAGE plpgsql AS $$
DECLARE total bigint;
BEGIN
    UPDATE audit_account SET balance = balance - p_amount WHERE site = p_from_site AND id = p_from;
    UPDATE audit_account SET balance = balance + p_amount WHERE site = p_to_site AND id = p_to;
    SELECT sum(balance) INTO total FROM audit_account
    WHERE site IN (p_from, (p_from + 1) % SITE_COUNT) AND id = p_from;
    IF total < 0 THEN
        RAISE EXCEPTION 'the balance is too low';
    END IF;
    CALL audit_write_receipts(p_from, p_token);
END $$;

-- `episode` is 0 between episodes, and their number during one.
CREATE TABLE audit_sensor (
    site integer, id integer, episode integer, sampled_at timestamptz, PRIMARY KEY (site, id)
) WITH (site_column = site SPLIT_BY_ID, time_column = sampled_at, valid_for = 'VALID_FOR');

CREATE TABLE audit_zero (site integer PRIMARY KEY, value integer NOT NULL CHECK (value >= 0))
WITH (site_column = site);

-- Aborts by another site's vote, so after its parallel children have started.
CREATE PROCEDURE audit_fail(p_site integer, p_token text) LANGUAGE plpgsql AS $$
BEGIN
    CALL audit_write_receipts(p_site, p_token);
    UPDATE audit_zero SET value = value - 1 WHERE site = (p_site + 2) % SITE_COUNT;
END $$;

CREATE PROCEDURE audit_trigger_children(p_site integer, prefix text) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(audit_write_receipts(p_site + 1, prefix || 'primary'),
        contingency => audit_write_receipts(p_site, prefix || 'contingency'));
    PERFORM trigger_transaction(audit_write_receipts(p_site + 1, prefix || 'remote'),
        coupling => 'sequential', site => (p_site + 1) % SITE_COUNT);
    PERFORM trigger_transaction(audit_fail(p_site, prefix || 'failing'),
        contingency => audit_write_receipts(p_site, prefix || 'fallback'));
END $$;

CREATE PROCEDURE audit_respond(p_site integer, p_sensor integer, p_episode integer)
LANGUAGE plpgsql AS $$
DECLARE prefix text := p_site::text || '/' || p_sensor::text || '/' || p_episode::text || ':';
BEGIN
    CALL audit_write_receipts(p_site, prefix || 'parent');
    PERFORM trigger_transaction(audit_write_receipts(p_site, prefix || 'deferred'),
        coupling => 'deferred');
    CALL audit_trigger_children(p_site, prefix);
    IF p_episode % 4 = 0 THEN
        CALL audit_fail(p_site, prefix || 'failing');
    END IF;
END $$;

-- The receipts of a parent that can be retried: plain inserts into a table that nothing reads.
CREATE TABLE audit_log (site integer, id text, token text, PRIMARY KEY (site, id))
WITH (site_column = site SPLIT_BY_TEXT_ID);

CREATE PROCEDURE audit_write_log(p_site integer, p_token text) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_log
    VALUES (p_site, transaction_id() || ' ' || p_token, p_token),
           ((p_site + 1) % SITE_COUNT, transaction_id() || ' ' || p_token, p_token);
END $$;

CREATE PROCEDURE audit_log_and_respond(p_site integer, p_sensor integer, p_episode integer)
LANGUAGE plpgsql AS $$
DECLARE prefix text := p_site::text || '/' || p_sensor::text || '/' || p_episode::text || ':';
BEGIN
    CALL audit_write_log(p_site, prefix || 'parent');
    PERFORM trigger_transaction(audit_write_log(p_site, prefix || 'deferred'),
        coupling => 'deferred');
    CALL audit_trigger_children(p_site, prefix);
    IF p_episode % 4 = 0 THEN
        RAISE EXCEPTION 'the parent fails';
    END IF;
END $$;

CREATE RULE audit_once AS ON UPDATE TO audit_sensor WHERE NEW.id = 0 AND NEW.episode > 0
DO ALSO SELECT trigger_transaction(audit_respond(NEW.site, NEW.id, NEW.episode),
    criticality => 15, repeat => 'once');

CREATE RULE audit_retry AS ON UPDATE TO audit_sensor WHERE NEW.id = 1 AND NEW.episode > 0
DO ALSO SELECT trigger_transaction(audit_log_and_respond(NEW.site, NEW.id, NEW.episode),
    criticality => 12, repeat => 'until_committed');

CREATE PROCEDURE audit_consume_cpu(p_count integer) LANGUAGE plpgsql AS $$
DECLARE total bigint := 0;
BEGIN
    FOR step IN 1..p_count LOOP
        total := total + step;
    END LOOP;
END $$;

-- Its firings must not end the episodes of the other rules.
CREATE RULE audit_expiry AS ON DELETE TO audit_sensor
DO ALSO SELECT trigger_transaction(audit_consume_cpu(1));

-- This role's streams omit the records of a concurrent benchmark.
CREATE ROLE audit_subscriber;
GRANT SELECT ON audit_list, audit_account, audit_receipt, audit_log, audit_zero TO audit_subscriber;
GRANT EXECUTE ON PROCEDURE audit_respond, audit_log_and_respond, audit_write_receipts, audit_fail
    TO audit_subscriber;
