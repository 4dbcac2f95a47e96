-- Aliases that collide with columns and tables. A refusal fails the test.
ts::date AS "Ts", count(*) FROM events GROUP BY "Ts" ORDER BY "Ts"
id / 2 AS "Id", count(*) FROM events GROUP BY "Id" ORDER BY "Id" DESC
id / 2 AS "Id", count(*) FROM events GROUP BY id ORDER BY id DESC
id / 2 AS "Id", count(*) FROM events GROUP BY ("Id") ORDER BY 1
id / 2 AS "Id", id / 3 AS "N", count(*) FROM events GROUP BY ROLLUP ("Id", "N") ORDER BY 1, 2
id / 2 AS "Id", id / 3 AS "N", count(*) FROM events GROUP BY GROUPING SETS (("Id", "N"), ()) ORDER BY 1, 2
id / 2 AS half, id / 3 AS "Half", count(*) FROM events GROUP BY half, "Half" ORDER BY "Half" DESC, half
id / 2 AS id, count(*) FROM events GROUP BY id ORDER BY id
to_char(day, 'Mon') AS "Day" FROM events GROUP BY day ORDER BY day
'$' || price AS "Price" FROM events ORDER BY price DESC NULLS LAST LIMIT 2
'$' || price AS "Price" FROM events ORDER BY "Price" DESC NULLS LAST LIMIT 2
-id AS "Id", id FROM events ORDER BY id
-id AS "Id", id FROM events ORDER BY "Id"
-id AS "Id", * FROM events ORDER BY id LIMIT 1
*, -id AS "Id" FROM events ORDER BY "Id" LIMIT 1
-e.id AS "Id" FROM events e JOIN customers c USING (customer_id) ORDER BY id
-customer_id AS "Customer_Id" FROM events FULL JOIN customers USING (customer_id) ORDER BY customer_id
-customer_id AS customer_id FROM events RIGHT JOIN customers USING (customer_id) ORDER BY customer_id::bigint
id, -id AS "Id" FROM events UNION SELECT 0, 0 ORDER BY "Id"
DISTINCT ON (id) id / 2 AS "Id" FROM events ORDER BY id
DISTINCT ON ("Id") id / 2 AS "Id", id FROM events ORDER BY "Id", id DESC
DISTINCT ON (id) id / 2 AS id FROM events ORDER BY id
count(*) FROM (SELECT DISTINCT ON (id::int) id / 2 AS id FROM events) s
to_char(day, 'Mon') AS day FROM events ORDER BY day::date
'$' || price AS price FROM events ORDER BY price::numeric
-id AS id FROM events ORDER BY +id
-id AS id FROM events ORDER BY (id)
-id AS id FROM events ORDER BY id + 0
-id AS "Id" FROM events ORDER BY id + 0
lower(code) AS code FROM events ORDER BY code COLLATE "C"
id::text FROM events ORDER BY -id
id / 2 AS id, count(*) FROM events GROUP BY id / 2 HAVING id / 2 >= 2
id / 2 AS "ID", count(*) FROM events GROUP BY 1 HAVING id / 2 >= 2
id / 4.0 AS id, count(*) FROM events GROUP BY id / 4.0 HAVING id / 4.0 >= 1
round(speed * 0.62) AS speed, count(*) FROM events GROUP BY 1 HAVING round(speed * 0.62) > 30
ts AT TIME ZONE 'Asia/Tokyo' AS ts FROM events GROUP BY 1 HAVING ts AT TIME ZONE 'Asia/Tokyo' < '2026-03-01 16:00'
id / 2 AS half, sum(id) AS id FROM events GROUP BY 1 HAVING id / 2 <= 2
customer_id, sum(price) AS price FROM events GROUP BY 1 HAVING sum(price) > 5 ORDER BY price
sum(id) AS customer_id FROM events GROUP BY customer_id HAVING customer_id = 7
sum(id) AS customer_id FROM events GROUP BY customer_id HAVING EXISTS (SELECT 1 FROM (SELECT 7 AS x) s WHERE x = customer_id)
customer_id / 2 AS customer_id FROM events FULL JOIN customers USING (customer_id) GROUP BY 1 HAVING customer_id / 2 > 3
x / 2 AS x FROM generate_series(1, 9) x GROUP BY 1 HAVING x / 2 > 2
x / 2 AS x FROM (SELECT id AS x FROM events) s GROUP BY 1 HAVING x / 2 > 1 ORDER BY x DESC
-id AS id, rank() OVER (ORDER BY id), sum(id) OVER (PARTITION BY id) FROM events
-id AS "Id", id + 1 FROM events WHERE id > 3
WITH "Events" AS (SELECT * FROM events WHERE id = 1) SELECT (SELECT count(*) FROM "Events"), count(*) FROM events
count(*) FROM events "Events" WHERE "Events".id > 2
CREATE VIEW scratch AS SELECT id / 2 AS id FROM events GROUP BY 1 HAVING id / 2 > 1 ;; TABLE scratch

-- Modifiers after a query in parentheses
BEGIN ;; (SELECT -id AS id FROM events) ORDER BY id::bigint
BEGIN ;; (SELECT -id AS id FROM events) ORDER BY id + 0 LIMIT 3
BEGIN ;; ((SELECT -id AS id FROM events)) ORDER BY id
BEGIN ;; ((SELECT -id AS id FROM events) ORDER BY id::bigint) LIMIT 2
BEGIN ;; (SELECT code FROM events) ORDER BY n / 2, id
BEGIN ;; (SELECT code FROM events ORDER BY id) LIMIT 2
BEGIN ;; (SELECT id FROM events UNION SELECT n FROM events) ORDER BY id
BEGIN ;; (VALUES (2), (1)) ORDER BY column1
BEGIN ;; (TABLE customers) ORDER BY 1
WITH c AS (SELECT -id AS id FROM events) (SELECT -id AS id FROM c) ORDER BY id::bigint
BEGIN ;; (WITH c AS (SELECT -id AS id FROM events) SELECT -id AS id FROM c) ORDER BY id::bigint
-- A matched row of an outer join is not NULL, even if all its columns are.
count(b), count(*) FROM customers c LEFT JOIN (SELECT NULL::int AS n) b ON c.customer_id = 7
*, b.*, row_to_json(b), b IS NULL FROM customers c LEFT JOIN (SELECT NULL::int, NULL::text) b (n, m) ON c.customer_id = 7
WITH b AS (SELECT n, code FROM events) SELECT row_to_json(c), to_jsonb(b.*) FROM customers c FULL JOIN b ON c.customer_id = coalesce(b.n, 8)
c.name, json_agg(e ORDER BY e.id) FROM (SELECT id, n FROM events) e RIGHT JOIN customers c ON c.customer_id = e.n GROUP BY 1
*, row_to_json(customers) FROM (SELECT customer_id FROM events) e NATURAL LEFT JOIN customers
count(events), max(differential.events.id) FROM customers LEFT JOIN differential.events USING (customer_id)
row_to_json(l) FROM events e LEFT JOIN LATERAL (SELECT e.n WHERE e.id > 4) l ON true
count(g) FROM customers LEFT JOIN unnest(ARRAY[1, NULL]) WITH ORDINALITY g (v, i) ON customer_id = 7
CREATE VIEW scratch AS SELECT c.*, row_to_json(b) AS j FROM customers c LEFT JOIN (SELECT NULL::int AS n) b ON c.customer_id = 7 ;; TABLE scratch
-- A view does not depend on the unused columns that an alias covers.
CREATE TABLE scratch AS SELECT 1 AS a, 2 AS b, 3 AS c, 4 AS d ;; CREATE VIEW scratch_v AS SELECT y, d FROM scratch t (x, y, z)
  ;; ALTER TABLE scratch DROP COLUMN a ;; ALTER TABLE scratch DROP COLUMN c ;; TABLE scratch_v
CREATE TABLE scratch AS SELECT 1 AS a, 7 AS b, 3 AS c ;; CREATE VIEW scratch_v AS SELECT j.name, w
  FROM (scratch t (x, customer_id, z) JOIN customers USING (customer_id)) j (u, v, w) ;; ALTER TABLE scratch DROP COLUMN a ;; TABLE scratch_v
CREATE VIEW scratch AS SELECT *, (SELECT row_to_json(t) FROM (TABLE customers) t (x) WHERE x = 7) FROM (customers c (k) JOIN (VALUES (7)) v (i) ON k = i) j ;; TABLE scratch
CREATE VIEW scratch AS SELECT (SELECT max(x) FROM (SELECT t.*) s) FROM customers t (x) ORDER BY zone ;; TABLE scratch
