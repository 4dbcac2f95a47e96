-- DuckDB's syntax, compared with standard SQL for the same result. A refusal fails the test.

-- Typed expressions above each construct.
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (SELECT * EXCLUDE (payload) FROM events) s
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM events s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (SELECT * EXCLUDE (payload) FROM events) s
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM events s
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (SELECT * REPLACE (upper(code) AS code) FROM events) s
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM events s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (SELECT * REPLACE (upper(code) AS code) FROM events) s
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM events s
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (SELECT * RENAME (code AS label) FROM events) s
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM events s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (SELECT * RENAME (code AS label) FROM events) s
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM events s
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (SELECT COLUMNS('id|ts|speed|price') FROM events) s
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM events s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (SELECT COLUMNS('id|ts|speed|price') FROM events) s
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM events s
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (SELECT id, ts, speed, price FROM events UNION ALL BY NAME SELECT price, speed, ts, id, code FROM events) s
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (TABLE events UNION ALL TABLE events) s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (SELECT id, ts, speed, price FROM events UNION ALL BY NAME SELECT price, speed, ts, id, code FROM events) s
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (TABLE events UNION ALL TABLE events) s
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (SELECT id, 'k' AS k, ts, speed, price AS p FROM events) PIVOT (max(p) FOR k IN ('k' AS price)) s
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM events s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (SELECT id, 'k' AS k, ts, speed, price AS p FROM events) PIVOT (max(p) FOR k IN ('k' AS price)) s
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM events s
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (UNPIVOT (SELECT id, ts, speed, price AS p FROM events) ON p INTO NAME k VALUE price) s
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM (SELECT * FROM events WHERE price IS NOT NULL) s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (UNPIVOT (SELECT id, ts, speed, price AS p FROM events) ON p INTO NAME k VALUE price) s
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM (SELECT * FROM events WHERE price IS NOT NULL) s
SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM events s, range(1)
  === SELECT round(speed::numeric, 1) AS a, id / 2 AS b, price / 3 AS c, ts::date AS d, ts >= '2026-03-08' AS e, extract(hour FROM ts) AS f FROM events s
SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM events s, range(1)
  === SELECT round(avg(price), 2) AS a, trim_scale(avg(id))::text AS b, max(ts)::text AS c, floor(max(speed)) AS d FROM events s

-- Expressions inside them.
PIVOT (SELECT ts::date AS day, customer_id, price FROM events) ON customer_id IN (7 AS a, 8 AS b) USING avg(price / 3) ORDER BY day DESC
  === SELECT ts::date AS day, avg(price / 3) FILTER (WHERE customer_id = 7) AS a, avg(price / 3) FILTER (WHERE customer_id = 8) AS b FROM events GROUP BY 1 ORDER BY day DESC
PIVOT (SELECT is_active, id FROM events WHERE id > $1) ON is_active IN (true AS a) USING sum(id / 2)
  === SELECT sum(id / 2) FILTER (WHERE is_active) AS a FROM events WHERE id > $1 <<< 1
UNPIVOT (SELECT avg(id) AS a, max(price) AS b FROM events) ON a, b
  === SELECT 'a' AS name, avg(id) AS value FROM events UNION ALL SELECT 'b', max(price) FROM events
SELECT avg(id) AS a FROM events UNION ALL BY NAME SELECT 1 AS b, 2.5 AS a
  === SELECT avg(id) AS a, NULL::int AS b FROM events UNION ALL SELECT 2.5, 1
SELECT COLUMNS('^id$|price') / 4 FROM events === SELECT id / 4 AS id, price / 4 AS price FROM events
SELECT list_transform([ts], lambda x: x::date) AS a, [x / 2 FOR x IN [id]] AS b FROM events
  === SELECT ARRAY[ts::date] AS a, ARRAY[id / 2] AS b FROM events
SELECT try_cast(price::text AS numeric) AS a, try_cast(code AS numeric) AS b, try_cast(ts AS date) AS c, try_cast(day::text AS timestamptz) AS d FROM events
  === SELECT price AS a, NULL::numeric AS b, ts::date AS c, day::timestamptz AS d FROM events
SELECT customer_id FROM events GROUP BY 1 HAVING avg(id) IN [1.5, 5] === SELECT customer_id FROM events GROUP BY 1 HAVING avg(id) IN (1.5, 5)
SELECT q FROM (SELECT id / 2.0 AS q FROM events) a SEMI JOIN (SELECT avg(id) AS q FROM events) b USING (q)
  === SELECT id / 2.0 AS q FROM events WHERE id / 2.0 IN (SELECT avg(id) FROM events)

-- MERGE clauses without a list of values.
CREATE TABLE scratch (k bigint PRIMARY KEY, mean float8, third numeric(9,2), latest timestamp) ;; INSERT INTO scratch (k) VALUES (7)
  ;; MERGE INTO scratch t USING (SELECT customer_id AS k, avg(price) AS mean, sum(id) / 3.0 AS third, max(ts) AS latest FROM events WHERE id < 6 GROUP BY 1) s
  ON t.k = s.k WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT
  === MERGE INTO scratch t USING (SELECT customer_id AS k, avg(price) AS mean, sum(id) / 3.0 AS third, max(ts) AS latest FROM events WHERE id < 6 GROUP BY 1) s
  ON t.k = s.k WHEN MATCHED THEN UPDATE SET mean = s.mean, third = s.third, latest = s.latest WHEN NOT MATCHED THEN INSERT VALUES (k, mean, third, latest)
  ;; TABLE scratch
CREATE TABLE scratch (k bigint PRIMARY KEY, mean float8, third numeric(9,2), latest timestamp) ;; INSERT INTO scratch (k) VALUES (7)
  ;; MERGE INTO scratch t USING (SELECT customer_id AS k, avg(price) AS mean, sum(id) / 3.0 AS third, max(ts) AS latest FROM events WHERE id < 6 GROUP BY 1) s
  ON t.k = s.k WHEN MATCHED THEN UPDATE BY NAME WHEN NOT MATCHED THEN INSERT BY NAME
  === MERGE INTO scratch t USING (SELECT customer_id AS k, avg(price) AS mean, sum(id) / 3.0 AS third, max(ts) AS latest FROM events WHERE id < 6 GROUP BY 1) s
  ON t.k = s.k WHEN MATCHED THEN UPDATE SET mean = s.mean, third = s.third, latest = s.latest WHEN NOT MATCHED THEN INSERT VALUES (k, mean, third, latest)
  ;; TABLE scratch
CREATE TABLE scratch (k bigint PRIMARY KEY, mean float8, third numeric(9,2), latest timestamp) ;; INSERT INTO scratch (k) VALUES (7)
  ;; MERGE INTO scratch t USING (SELECT customer_id AS k, avg(price) AS mean, sum(id) / 3.0 AS third, max(ts) AS latest FROM events WHERE id < 6 GROUP BY 1) s
  ON t.k = s.k WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *
  === MERGE INTO scratch t USING (SELECT customer_id AS k, avg(price) AS mean, sum(id) / 3.0 AS third, max(ts) AS latest FROM events WHERE id < 6 GROUP BY 1) s
  ON t.k = s.k WHEN MATCHED THEN UPDATE SET mean = s.mean, third = s.third, latest = s.latest WHEN NOT MATCHED THEN INSERT VALUES (k, mean, third, latest)
  ;; TABLE scratch

-- The descriptions that pgjdbc keeps for a reused statement.
id * $1::numeric, price + $1::numeric, $1::numeric, price, (price * $1::numeric)::numeric(20,3) FROM events <<< 0.15
sum(price * $1::numeric), round(1.23456, $2::int) FROM events <<< 1.0825 <<< 3
