SELECT s, count(*), avg(n) FROM t WHERE (site, id) IN ((0, 1), (1, $1)) OR id BETWEEN 0 AND 1 GROUP BY s HAVING sum(n) > 0 ORDER BY 2 DESC LIMIT 3
