INSERT INTO t VALUES (0, 1, 2, 'a' || 1), (1, 5, DEFAULT, NULL) ON CONFLICT (site, id) DO UPDATE SET n = least(t.n, excluded.n) RETURNING *
