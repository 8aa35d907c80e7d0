SELECT CASE WHEN x > 1 THEN now() - at ELSE x * interval '1ms' END FROM r WHERE site < 2 AND is_fresh(at)
