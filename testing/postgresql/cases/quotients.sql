-- Numerics without a fixed scale. None of these may be refused.
100000.1 / 100000 - 1, 1000001 / 1000000.0 - 1, (1000001::numeric / 999999 - 1) * 100
price / lag(price) OVER (ORDER BY id) - 1 FROM events
(price + 0.01) / price - 1, 1 - price / (price + 0.01), 100 * ((price + 0.01) / price - 1) FROM events
round(100.0 * (price - lag(price) OVER w) / nullif(lag(price) OVER w, 0), 2) FROM events WINDOW w AS (ORDER BY id)
WITH a AS (SELECT customer_id, avg(price + 1000000) AS mean FROM events GROUP BY 1)
  SELECT customer_id, mean - lag(mean) OVER w, mean / lag(mean) OVER w - 1 FROM a WINDOW w AS (ORDER BY customer_id)
r - 1, r * 3 = id * 3, floor(r * 7) FROM (SELECT id, (id + 1000000) / 999999.0 AS r FROM events) q
price - avg(price) OVER (), (price - avg(price) OVER ()) / stddev(price) OVER () FROM events
floor(id / 3.0 * 3), ceil(id / 3.0 * 3), trunc(id / 7.0 * 7), (id / 3.0 * 1.5)::int, round(id / 3.0 * 1.5) FROM events
id / 3.0 * 3 = id, id / 3.0 * 3 < id, id / 3.0 * 3 >= id, id / 3.0 + id / 3.0 = 2 * id / 3.0 FROM events
id FROM events WHERE id / 3.0 > 0.3333333333333333
id FROM events WHERE id / 10.0 IN (0.1, 0.3, 1) OR id / 4.0 BETWEEN 1 AND 1.25
id FROM events WHERE id / 2.0 IN (SELECT id FROM events)
id FROM events WHERE id IN (SELECT id / 2.0 FROM events)
id FROM events WHERE price > (SELECT avg(price) FROM events WHERE id < 4)
id FROM events e WHERE id >= ALL (SELECT avg(id) FROM events GROUP BY customer_id)
id FROM events WHERE speed > (SELECT avg(id) FROM events) OR ratio = id / 10.0
id FROM events WHERE id / 4.0 = ANY(ARRAY[0.25, 1]) OR id / 4.0 = ANY('{0.5}')
a.id, b.id FROM events a JOIN events b ON a.id / 2.0 = b.id
(id / 3.0)::text, (price / 4)::text, 'x' || id / 8.0, concat(id / 2.0, '%'), format('%s', id / 5.0) FROM events
avg(id)::text, avg(price)::text, stddev(id)::text, variance(price)::text, var_pop(customer_id)::text FROM events
coalesce(price, 0)::text, coalesce(price / 2, 0) || ' EUR', (CASE WHEN id > 2 THEN price ELSE 1 END)::text FROM events
trim_scale(price / 2)::text, trim_scale(price) FROM events
(id / 3.0)::float8, (id / 3.0)::real, (id / 3.0)::numeric(10,4), (id / 2.0)::bigint, (id / 2.0)::smallint FROM events
id / 3.0 * speed, id / 3.0 + ratio, sin(id / 3.0), id / 3.0 * interval '1 hour', to_timestamp(n / 1000.0) FROM events
sum(id / 3.0), sum(id / 3.0) - 7, avg(id / 3.0), min(id / 3.0), max(-id / 3.0), count(DISTINCT id / 2 / 2.0) FROM events
sum(id / 3.0) OVER (ORDER BY id), avg(id / 3.0) OVER (ORDER BY id ROWS 1 PRECEDING), rank() OVER (ORDER BY customer_id / 2.0) FROM events
sum(id / 3.0) FILTER (WHERE is_active), avg(DISTINCT customer_id), avg(id) FILTER (WHERE false) FROM events
lag(id / 3.0) OVER w, lead(id / 3.0, 2, 0) OVER w, first_value(id / 3.0) OVER w, nth_value(id / 3.0, 2) OVER w FROM events WINDOW w AS (ORDER BY id)
customer_id / 2.0, count(*) FROM events GROUP BY 1 ORDER BY 1 DESC
round(customer_id / 3.0, 1), customer_id / 3.0 * 100, floor(customer_id / 3.0) FROM events GROUP BY customer_id / 3.0
customer_id / 3.0 AS third, customer_id / 3.0 + 1 FROM events GROUP BY third
coalesce(price, 0) / 3, count(*) FROM events GROUP BY coalesce(price, 0)
customer_id / 2.0, grouping(customer_id / 2.0), avg(id) FROM events GROUP BY ROLLUP (customer_id / 2.0)
customer_id FROM events GROUP BY 1 HAVING avg(id) > 2 ORDER BY avg(price) DESC
SELECT DISTINCT customer_id / 2.0 FROM events ORDER BY customer_id / 2.0
SELECT id / 2.0 FROM events UNION SELECT id FROM events ORDER BY 1
SELECT avg(id) FROM events UNION ALL SELECT NULL UNION ALL SELECT '1.5' UNION ALL SELECT max(speed) FROM events
SELECT id FROM events INTERSECT SELECT id / 2.0 FROM events
greatest(id / 3.0, 1), least(id / 3.0, price), nullif(id / 2.0, 1), nullif(id, id / 1.0), coalesce(n / 3.0, speed, 0) FROM events
abs(-id / 3.0), -(id / 3.0), sign(n / 3.0), id / 3.0 % 1, mod(id / 3.0, 0.25), div(id / 3.0, 0.1) FROM events
round(id / 3.0, id), round(id * 1000 / 3.0, -2), trunc(id / 3.0, 3), round(id / 3.0, 25) FROM events
CASE id / 2.0 WHEN 1 THEN 'one' WHEN 1.5 THEN 'half' END, CASE WHEN n = 0 THEN 0 ELSE id::numeric / n END FROM events
to_char(id / 3.0, 'FM990.00'), to_char(100 * avg(id) OVER (), '999D9%'), width_bucket(id / 3.0, 0, 2, 6) FROM events
percentile_cont(0.5) WITHIN GROUP (ORDER BY id / 3.0), percentile_disc(95 / 100.0) WITHIN GROUP (ORDER BY id / 3.0) FROM events
array_agg(id / 4.0 ORDER BY id), (array_agg(id / 3.0 ORDER BY id DESC))[1] - 2 FROM events
ARRAY[id / 2.0, 1], unnest(ARRAY[id / 3.0]) * 3, array_to_string(ARRAY[round(id / 3.0, 1)], ',') FROM events
json_build_object('mean', avg(id)), json_agg(id / 4.0 ORDER BY id) FROM events
row_to_json(q) FROM (SELECT avg(id) AS mean, sum(price) / 4 AS part FROM events) q
power(1.05, id) - 1, power(price / 1.1, 1.0 / 3) - 1, sqrt(price) - 1, ln(price / 1.1), log(price), exp(id / 100.0) - 1 FROM events WHERE price > 0
exp(avg(ln(price))), exp(sum(ln(1 + id / 100.0))) - 1, log(2, max(price)) FROM events WHERE price > 0
floor(log(1000.0 * id)), sqrt(id * id * 1.0) = id, 2.0 ^ -id, (-1.5) ^ id FROM events
speed::numeric - 52, speed::numeric / 3, sum(speed::numeric) OVER (), ratio::numeric * 3, speed::numeric::text FROM events
floor(n / 10.0) * 10, floor(-id / 4.0), floor(price / 5), ceil(price / 5), floor(customer_id / 2.5) FROM events
floor(v / 1000000000.0), v / 1.0, v / 3.0, v::numeric / 7 * 7 FROM edge_int8
avg(v), avg(v)::bigint, sum(v) / count(*) FROM edge_int8 WHERE v > 0
extract(epoch FROM ts) / 60, extract(epoch FROM ts - min(ts) OVER ()) / 3600.0 FROM events
id / $1::numeric - 1, price / $2 > $3, $4::numeric / id FROM events <<< 0.999999 <<< 3 <<< 0.4 <<< 10
g, g / 4 FROM generate_series(0, (SELECT avg(id) FROM events), 0.5) g
id FROM events ORDER BY id LIMIT (SELECT avg(id) FROM events)
WITH RECURSIVE r (i, v) AS (SELECT 1, avg(id) FROM events UNION ALL SELECT i + 1, v * 1.05 FROM r WHERE i < 5) SELECT * FROM r
CREATE VIEW scratch AS SELECT id, (id + 1000000) / 999999.0 AS r, id / 3000000.0 AS rate FROM events ;; SELECT r - 1, rate::real, floor(r * 999999) FROM scratch
CREATE TABLE scratch AS SELECT customer_id, round(avg(price), 12) AS mean FROM events GROUP BY 1 ;; SELECT mean, mean * 100, mean / 3 FROM scratch
CREATE TABLE scratch (a int, b numeric(10,3), c float8, d text) ;; INSERT INTO scratch SELECT id / 2.0, id / 3.0, id / 3.0, round(id / 3.0, 2) FROM events
  ;; UPDATE scratch SET b = b / 3, a = a / 2.0 WHERE a / 3.0 < 1 ;; DELETE FROM scratch WHERE b / 2 > 0.2 ;; SELECT * FROM scratch
-- The scale of a quotient decides where the next one is rounded. As text, all digits are compared.
round(q / 7, 2)::text FROM (SELECT price / 1 * 100000000000000000 AS q FROM events) s
trim_scale(q / 7)::text, s.*, row_to_json(s) FROM (SELECT id, id / 1.0 * 1e9 AS q FROM events) s
WITH a AS (SELECT customer_id, avg(id) * 1e9 AS mean FROM events GROUP BY 1), b (k, v) AS (SELECT * FROM a WHERE mean > 0)
  SELECT *, trim_scale(v / 7)::text, trim_scale(sqrt(b.v))::text, trim_scale(1e30 / v)::text FROM b
WITH a AS (SELECT id, id / 1.0 * 1e9 AS q FROM events) SELECT *, trim_scale(a.q / 7)::text FROM a NATURAL JOIN a b
WITH a AS (SELECT id, id / 1.0 * 1e9 AS q FROM events) SELECT trim_scale(q / 7)::text FROM a WHERE (id, q) IN (TABLE a)
WITH a AS (SELECT id, id / 2.0 AS q FROM events) SELECT *, q / 2 FROM a FULL JOIN (SELECT q + 1 AS q FROM a) b USING (q)
WITH a AS (SELECT id, id / 2.0 AS q FROM events) SELECT j.*, q / 2 FROM (a JOIN customers ON id + 6 = customer_id) j
trim_scale(q / 7)::text FROM (SELECT id / 1.0 * 1e9 AS q FROM events UNION ALL SELECT 1000000000 UNION ALL SELECT NULL) s
trim_scale(q / 7)::text FROM (SELECT DISTINCT ON (customer_id) id / 1.0 * 1e9 AS q FROM events ORDER BY customer_id, id LIMIT 2) s
trim_scale(l.q / 7)::text FROM customers c LEFT JOIN LATERAL (SELECT avg(id) * 1e9 AS q FROM events WHERE customer_id = c.customer_id) l ON true
trim_scale((SELECT avg(id) * 1e9 FROM events e WHERE e.customer_id = c.customer_id) / 7)::text FROM customers c
trim_scale(sum(q) / 11)::text, trim_scale(avg(q))::text, trim_scale(max(q) / 7)::text, trim_scale(min(q) FILTER (WHERE id > 1) / 7)::text,
  trim_scale(stddev(q))::text FROM (SELECT id, id / 1.0 * 1e9 AS q FROM events WHERE id <> 3) s
trim_scale(sum(q) OVER w / 11)::text, trim_scale(lag(q, 1, 1e9) OVER w / 7)::text, trim_scale(nth_value(q, 2) OVER w / 7)::text,
  trim_scale(greatest(q, 2500000000) / 7)::text FROM (SELECT id, id / 1.0 * 1e9 AS q FROM events) s WINDOW w AS (ORDER BY id)
s.q / 2, q / 4 / 2, count(*) FROM (SELECT customer_id / 2.0 AS q FROM events) s GROUP BY q, q / 4 HAVING q / 2 > 0 ORDER BY q / 5
q / 2 AS half, sum(q) / 2 FROM (SELECT customer_id / 2.0 AS q FROM events) s GROUP BY ROLLUP (half)
q / 2 FROM (SELECT DISTINCT customer_id / 2.0 AS q FROM events) s
CREATE TABLE scratch AS SELECT id, q::numeric(20,6), (q / 4)::numeric(20,6) AS r FROM (SELECT id, id / 2.0 AS q FROM events) s
  ;; UPDATE scratch t SET r = s.q / 2 FROM (SELECT id, id / 4.0 AS q FROM events) s WHERE s.id = t.id
  ;; MERGE INTO scratch t USING (SELECT id + 3 AS id, id / 8.0 AS q FROM events) s ON s.id = t.id
  WHEN MATCHED THEN UPDATE SET r = s.q / 2 WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.q, s.q / 5) ;; TABLE scratch
CREATE VIEW scratch AS SELECT *, round(q / 7, 2) AS r FROM (SELECT id, id / 1.0 * 1e15 AS q FROM events) s ;; SELECT id, r::text FROM scratch
-- A view keeps the digits and the scale of its quotients.
CREATE VIEW scratch AS SELECT id, (id / 7.0) * (id / 3.0) AS p, id / 30000.0 AS rate, id / 1.0 * 10 AS q FROM events
  ;; SELECT trim_scale(p)::text, trim_scale(rate)::text, trim_scale(q / 3)::text FROM scratch
CREATE VIEW scratch AS SELECT customer_id, avg(price) AS mean FROM events GROUP BY 1
  ;; CREATE VIEW scratch_v (k, third) AS SELECT customer_id, mean / 3 FROM scratch
  ;; SELECT trim_scale(avg(third))::text, count(v) FROM customers LEFT JOIN scratch_v v ON k = customer_id
CREATE VIEW scratch AS SELECT customer_id, avg(coalesce(price, 0)) AS mean FROM events GROUP BY 1 ;; SELECT trim_scale(avg(mean))::text FROM scratch
q / 7, customer_id FROM (SELECT DISTINCT customer_id, customer_id / 3.0 AS q FROM events ORDER BY q DESC LIMIT 3) s
avg(q) FROM (SELECT DISTINCT avg(price) OVER (PARTITION BY customer_id) AS q FROM events) s
CREATE TABLE scratch AS SELECT customer_id, avg(price) AS mean, count(*) / 3000000.0 AS rate FROM events GROUP BY 1
  ;; INSERT INTO scratch SELECT 1, avg(id), 1 / 3.0 FROM events ;; SELECT mean, mean * 100, mean + rate FROM scratch
id, CASE WHEN n <> 0 THEN (SELECT avg(customer_id) / n FROM customers) / 3 END FROM events
CREATE TABLE scratch AS SELECT *, q / 4 AS r FROM (SELECT id, id / 2.0 AS q FROM events) s ;; TABLE scratch
