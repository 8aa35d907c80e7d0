-- The load during a site recovery. An entry names its transaction, as the recovery's report does.
CREATE TABLE audit_entry (
    site integer, id integer, token text, transaction_id text,
    PRIMARY KEY (site, id, token, transaction_id)
) WITH (site_column = site SPLIT_BY_ID);

CREATE PROCEDURE audit_write_child_entry(p_site integer, p_token text) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_entry VALUES (p_site, 0, p_token, transaction_id());
END $$;

-- Writes one entry at each of p_sites. Its index is its id, and so selects the shard.
CREATE PROCEDURE audit_write_entries(p_token text, p_sites integer[], p_child_site integer)
LANGUAGE plpgsql AS $$
BEGIN
    FOR entry_id IN 1..cardinality(p_sites) LOOP
        INSERT INTO audit_entry VALUES (p_sites[entry_id], entry_id, p_token, transaction_id());
    END LOOP;
    IF p_child_site IS NOT NULL THEN
        PERFORM trigger_transaction(audit_write_child_entry(p_child_site, p_token),
            site => p_child_site);
    END IF;
END $$;
