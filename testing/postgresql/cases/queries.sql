-- Column names
1, 'a', NULL, true, 1 + 1
id::text, 1::int, 1::bigint::text, CAST(1 AS double precision) FROM events
(id), -id, e.n, ID, Code AS Label FROM events e
CASE WHEN true THEN 1 ELSE id END, CASE WHEN true THEN id END FROM events
(SELECT max(id) FROM events), EXISTS (SELECT 1), (SELECT 1)
id, id, n AS id FROM events
* FROM events a JOIN customers b ON a.customer_id = b.customer_id
* FROM (SELECT 1 AS a, 2 AS a) t
* FROM (SELECT * FROM customers a, customers b) t
* FROM (SELECT 1, 2) t
VALUES (1, 'a'), (2, NULL)
column1 FROM (VALUES (1, 2)) t
* FROM (VALUES (1, 2)) t (a)
"a", "A" FROM (SELECT 1 AS "a", 2 AS "A") t
1 AS a_name_that_is_longer_than_the_sixty_three_bytes_that_postgresql_keeps
date '2026-03-01', interval '1 day', 'a'::varchar, 1::decimal, true::boolean
1 one, 2 "Two"
id FROM EVENTS
user IS NULL

-- Joins
* FROM events JOIN customers USING (customer_id)
* FROM events NATURAL FULL JOIN customers
customer_id / 2 FROM events RIGHT JOIN customers USING (customer_id)
c.name, e.id FROM customers c LEFT JOIN LATERAL (SELECT id FROM events WHERE customer_id = c.customer_id ORDER BY n DESC LIMIT 1) e ON true
id, g FROM events, generate_series(1, id / 2) g
id FROM events WHERE n NOT IN (SELECT customer_id FROM events)
id, n > ALL (SELECT customer_id FROM customers) FROM events
(SELECT count(*) / 2 FROM events e WHERE e.customer_id = c.customer_id) FROM customers c
(SELECT 7) / 2

-- Set operations
SELECT 1 UNION SELECT '1'
SELECT 1 UNION SELECT '01'
SELECT 1 UNION ALL SELECT 2.5
SELECT day FROM events UNION SELECT '01-02-26'
v / 2 FROM (SELECT 7 AS v UNION ALL SELECT 1.0) t
v / 2 FROM (SELECT NULL AS v UNION ALL SELECT 7) t
SELECT n FROM events UNION SELECT 1 ORDER BY 1 DESC
SELECT customer_id FROM events EXCEPT ALL SELECT customer_id FROM customers
SELECT 1 UNION SELECT 2 INTERSECT SELECT 3
WITH RECURSIVE t (v) AS (SELECT 100 UNION ALL SELECT v / 3 FROM t WHERE v > 0) SELECT * FROM t
WITH events AS (SELECT 7.0 AS n) SELECT n / 2 FROM events

-- Grouping and order
n / 2 AS n, count(*) FROM events GROUP BY n
id / 2 AS half, count(*) FROM events GROUP BY half
id / 2 + 1 FROM events GROUP BY id / 2
-id AS id FROM events ORDER BY id
-id AS id FROM events ORDER BY id + 0
id::text FROM events ORDER BY -id
n::text FROM events ORDER BY n
n::text FROM events ORDER BY events.n
sum(id) AS id FROM events GROUP BY customer_id HAVING sum(id) > 3
-customer_id AS customer_id FROM events GROUP BY customer_id HAVING customer_id > 7
-id AS id, rank() OVER (ORDER BY id) FROM events
id FROM events ORDER BY n USING >
id FROM events ORDER BY is_active DESC, id
id FROM events ORDER BY id LIMIT NULL
id FROM events ORDER BY id LIMIT 5 / 2
id FROM events ORDER BY id LIMIT ALL OFFSET 4
customer_id FROM events ORDER BY 1 FETCH FIRST 1 ROW WITH TIES
id FROM events ORDER BY id OFFSET 1 ROW FETCH NEXT 2 ROWS ONLY
customer_id, is_active, grouping(customer_id, is_active), count(*) FROM events GROUP BY CUBE (1, 2)
ts::date, count(*) FROM events GROUP BY ROLLUP (ts::date)
count(*) FROM events WHERE false GROUP BY ()
DISTINCT id / 2 FROM events ORDER BY id / 2 DESC

-- Aggregates and windows
sum(n), avg(n), array_agg(n), string_agg(code, ','), bool_and(is_active) FROM events WHERE false
sum(ratio), avg(ratio) FROM events WHERE id < 3
avg(id)::int, round(avg(id)) FROM events WHERE id < 5
avg(id)::text FROM events
every(id > 0), bit_or(id), var_pop(id), stddev_samp(price) FROM events
corr(id, 1), regr_slope(id, 1), regr_r2(1, id), regr_count(id, n) FROM events
mode() WITHIN GROUP (ORDER BY customer_id DESC) FROM events
percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY price DESC) FROM events
percentile_disc(0.5) WITHIN GROUP (ORDER BY id DESC) FROM events
rank(3) WITHIN GROUP (ORDER BY id) FROM events
array_agg(DISTINCT n), string_agg(DISTINCT code, ',') FROM events
string_agg(code, NULL ORDER BY id) FROM events
max(ARRAY[n, id]) FROM events
id, first_value(id) OVER w, last_value(id) OVER w FROM events WINDOW w AS (ORDER BY n DESC)
id, ntile(4) OVER (ORDER BY id), percent_rank() OVER (ORDER BY n DESC) FROM events
id, avg(price) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM events
id, count(*) OVER (ORDER BY ts RANGE BETWEEN '7 days' PRECEDING AND CURRENT ROW) FROM events
id, sum(id) OVER (ORDER BY customer_id GROUPS 1 PRECEDING EXCLUDE TIES) / 2 FROM events
id, lag(id, 1, 0.5) OVER (ORDER BY id), lead(id, -1) OVER (ORDER BY id) FROM events
id * 100 / sum(id) OVER () FROM events
100 * count(*) / sum(count(*)) OVER () FROM events GROUP BY customer_id

-- Logic
NULL AND false, NULL OR true, NULL::boolean IS UNKNOWN
n ISNULL, n NOTNULL, is_active IS NOT FALSE FROM events
id FROM events WHERE is_active = 'yes'
CASE n WHEN '7' THEN 'a' WHEN NULL THEN 'b' END FROM events
CASE id WHEN '1.6' THEN 1 END FROM events
nullif(id, '1.6') FROM events
id BETWEEN '1.6' AND 3 FROM events
id IS DISTINCT FROM '1.6' FROM events
1 /* a /* nested */ comment */ + 1

-- Names that resolve in more than one way
SELECT * FROM (SELECT ts FROM events) a UNION SELECT * FROM (SELECT day FROM events) b
SELECT *, ts FROM (SELECT id, ts FROM events) a UNION SELECT 1, NULL, '2026-07-01'
DISTINCT ON (n) id / 2 AS n FROM events ORDER BY n
n::float8 AS n, n / 2 FROM events
id::float8 AS id FROM events WHERE id / 2 = 1
(SELECT id / 2 FROM (SELECT 7.0 AS id) t), (SELECT id / 2) FROM events
id / 2 FROM events AS t (n, id)
count(*) FROM events GROUP BY 1 + 0
id FROM events ORDER BY 1::int DESC, id
id FROM events ORDER BY $1::int DESC, id <<< 1
customer_id, count(*) FROM events GROUP BY DISTINCT ROLLUP (1), ROLLUP (1)
id, code FROM events GROUP BY id
t.* FROM (SELECT id, id, n AS id FROM events) t
WITH t AS (SELECT count(*), count(n) FROM events) SELECT * FROM t
e.count FROM events e
name, (c).zone FROM customers c
differential.events.id / 2 FROM differential.events
pg_catalog.round(2.5::float8), 7 OPERATOR(pg_catalog./) 2, 7::pg_catalog.float8
"round"(2.5::float8), 1.0049::"numeric"
7 / 2, round(2.5::float8), count(*) FROM pg_catalog.pg_namespace WHERE nspname = 'differential'
column_name, data_type FROM information_schema.columns WHERE table_name = 'edge_float8'
pg_typeof(1 / 2)::text, pg_typeof(avg(n))::text, pg_typeof(sum(n))::text FROM events
WITH RECURSIVE t (v) AS (SELECT 1.0 UNION ALL SELECT v * 0.5 FROM t WHERE v > 0.2) SELECT * FROM t
WITH RECURSIVE t (i, v) AS (SELECT 1, 100::numeric UNION ALL SELECT i + 1, v / 3 FROM t WHERE i < 3) SELECT * FROM t
id, lag(price, 1, 0.001) OVER (ORDER BY id) FROM events
count(*) FROM (SELECT (random() * 10)::int::text::int AS v FROM generate_series(1, 100)) t WHERE v IS NULL
count(DISTINCT v) <= 2 FROM (SELECT round(random()) AS v FROM generate_series(1, 200)) t
id FROM events WHERE (customer_id, n) IN (SELECT customer_id, n FROM events)
id FROM events TABLESAMPLE BERNOULLI (100)
(3, 1) < ANY (SELECT 3, NULL::int)
(3, 1) >= ALL (SELECT 3, NULL::int)
(3, 1) <> ANY (SELECT 3, NULL::int), (3, 1) = ALL (SELECT 3, NULL::int)
(3, 1) IN (SELECT 3, NULL::int), (4, 1) NOT IN (SELECT 3, NULL::int), (3, NULL::int) = ANY (SELECT 3, NULL::int)
(3, 1) <> ALL (SELECT 3, NULL::int), (4, 1) <> ALL (SELECT 3, NULL::int)
(3, 1) < (SELECT 3, NULL::int)
(3, 1) = (SELECT 3, NULL::int)
DISTINCT ON (customer_id) customer_id, unnest(ARRAY[id, n]) FROM events ORDER BY customer_id, id DESC
DISTINCT ON (customer_id) customer_id, 1 + generate_series(1, 2) FROM events ORDER BY customer_id, id
WITH RECURSIVE r(n, path) AS (SELECT 1, ARRAY[1.0] UNION ALL SELECT 2, path || 0.25 FROM r WHERE n = 1) SELECT * FROM r
count(*) FROM events TABLESAMPLE SYSTEM (101)
CREATE VIEW scratch AS SELECT payload::jsonb AS document FROM events WHERE id = 5 ;; SELECT document || '{"b": 2}' FROM scratch
row_to_json(t) FROM customers t (x)
ntile(id) OVER (ORDER BY id) FROM events
