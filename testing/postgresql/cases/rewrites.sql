-- Forms that DuckDB binds or evaluates differently unless they are rewritten. A refusal fails the test.

-- A numeric with 38 digits beside one with a larger scale.
id FROM events WHERE price IN (SELECT round(avg(price)) FROM events WHERE id < 4) OR price IN (SELECT floor(sum(price) / 2) FROM events WHERE id < 3)
id FROM events WHERE (price, 7) IN (SELECT round(avg(price)), 7 FROM events WHERE id < 3)
id FROM events WHERE price = ANY (ARRAY(SELECT round(avg(price)) FROM events WHERE id < 3))
BEGIN ;; DELETE FROM events WHERE price IN (SELECT round(avg(price)) FROM events WHERE id < 3) ;; SELECT id FROM events
sum(price) >= ALL (SELECT 2.304), sum(price) NOT IN (SELECT 2.304), sum(price) IN (2.304, 9), sum(price) BETWEEN 2.301 AND 9,
  CASE sum(price) WHEN 2.304 THEN 1 END, nullif(sum(price), 2.304) FROM events WHERE id < 3
ARRAY[sum(price)] = ARRAY[2.304], ARRAY[sum(price)] @> ARRAY[2.304], array_position(ARRAY[sum(price)], 2.304),
  (array_prepend(0.004, ARRAY[sum(price)]))[1], (ARRAY[sum(price)] || 0.004)[2] FROM events WHERE id < 3
array_position(ARRAY[2.5], '2.53'), cardinality(array_remove(ARRAY[2.5], '2.53')), ARRAY[2.5] = '{2.53}', ARRAY[2.5] && '{2.53}'
array_position(ARRAY[1, 2], 4 / 2.0), array_position(ARRAY[1, 2], 1.6), array_append(ARRAY[1], 2.5)
greatest(sum(price), '2.304'), (ARRAY[sum(price), '2.304'])[2] FROM events WHERE id < 3
sum(price) FROM events WHERE id < 3 UNION SELECT '2.304'
x FROM (VALUES (1::numeric(38,0)), ('2.304')) v(x)
price, price IN (SELECT 1.004) FROM (SELECT round(avg(price)) AS price FROM events WHERE id < 3) a LEFT JOIN events USING (price)
id, count(*) OVER (ORDER BY round(id / 1.0) RANGE BETWEEN 0.75 PRECEDING AND 0.6 FOLLOWING) FROM events
sum(price) % 0.007, mod(sum(price), round(avg(price))) FROM events WHERE id < 4

-- A smallint beside an integer literal.
coalesce(x, 0) * 1000, greatest(x, 1) * 1000, CASE WHEN x > 0 THEN x ELSE 0 END * 1000, (ARRAY[x, 1])[1] * 1000 FROM (VALUES (90::smallint)) v(x)
x * 1000 FROM (SELECT 90::smallint UNION ALL SELECT 1) v(x)

-- Relations with a repeated column name.
WITH totals AS (SELECT customer_id, max(id), max(price) FROM events GROUP BY 1) SELECT * FROM totals JOIN customers USING (customer_id)
SELECT * FROM (SELECT customer_id, min(id), min(code), 5 AS min_1 FROM events GROUP BY 1) a NATURAL JOIN customers
SELECT * FROM (SELECT * FROM (SELECT 1 AS n, 2 AS n) a, (SELECT 7 AS customer_id, 3 AS "N") b) c JOIN customers USING (customer_id)
SELECT * FROM (customers JOIN (SELECT 'other' AS name, 7 AS customer_id) b USING (customer_id)) j
x, y FROM ((SELECT 1 AS a, 2 AS k) l JOIN (SELECT 2 AS k, 3 AS b) r USING (k)) j(x, y)
SELECT * FROM unnest(ARRAY[1], ARRAY[2]), customers JOIN (SELECT 7 AS customer_id) b USING (customer_id)
SELECT * FROM customers c(customer_id, x, x) JOIN (SELECT 7 AS customer_id) b USING (customer_id)
r IS NULL, r IS NOT NULL FROM (SELECT NULL::int AS n, 2 AS n) r

-- FILTER precedes the arguments of an aggregate.
sum(price / n) FILTER (WHERE n <> 0), avg(14 / n) FILTER (WHERE n <> 0), count(DISTINCT 14 / n) FILTER (WHERE n <> 0) FROM events
jsonb_object_agg(name, customer_id) FILTER (WHERE name IS NOT NULL) FROM customers
max(x::int) FILTER (WHERE x <> 'none') FROM (VALUES ('12'), ('none')) v(x)
array_agg(id ORDER BY 14 / n) FILTER (WHERE n <> 0), array_agg(DISTINCT 14 / n ORDER BY 14 / n) FILTER (WHERE n <> 0),
  percentile_cont(0.5) WITHIN GROUP (ORDER BY 14 / n) FILTER (WHERE n <> 0) FROM events
id, sum(14 / n) FILTER (WHERE n <> 0) OVER (ORDER BY id) FROM events

-- Sort keys.
string_agg(DISTINCT upper(code), ','), array_agg(DISTINCT upper(code)), array_agg(DISTINCT upper(code) ORDER BY upper(code) DESC) FROM events
customer_id, string_agg(DISTINCT code || '.', ',') FILTER (WHERE id IN (SELECT 1 UNION SELECT 2)),
  array_agg(DISTINCT id + 1) FILTER (WHERE upper(code) > 'A'), string_agg(DISTINCT upper(code), ',') FROM events GROUP BY 1
ARRAY(SELECT -id AS id FROM events ORDER BY id), ARRAY(SELECT id::text FROM (SELECT id * 4 AS id FROM events) e ORDER BY id DESC)
ARRAY(SELECT DISTINCT id / 3 AS id FROM events ORDER BY id), ARRAY((SELECT -id AS id FROM events) ORDER BY id LIMIT 2)
id, -id FROM events ORDER BY +2, id
id FROM events ORDER BY $1, id <<< 2

-- FROM items that a subquery or an ON condition cannot see.
id, (SELECT count(*) FROM events e JOIN (SELECT g FROM generate_series(1, 6) g WHERE g <= id) s ON s.g = e.id) FROM events
id, (SELECT max(x) FROM (SELECT 50 AS id) a, (VALUES (id)) v(x)) FROM events
id, (SELECT max(x) FROM (SELECT 50 AS id) a, LATERAL (VALUES (id)) v(x)) FROM events
id, (SELECT count(*) FROM (SELECT 1 AS id) a, generate_series(1, 3) g JOIN (SELECT 1) b ON g = id) FROM events

-- A function in FROM whose column has the name of its argument.
id, (SELECT count(*) FROM unnest(string_to_array(code, '_')) code) FROM events
b.key FROM json_each('{"x": {"y": 1}}') a, json_each(value) b

-- Character classes beyond ASCII.
regexp_replace('Mañana' || chr(7) || chr(133), '[^[:print:]]', '', 'g'), regexp_replace('«a» … b€', '[[:punct:]]', '', 'g'),
  regexp_replace('é ß', '[[:graph:]]', 'x', 'g'), chr(133) ~ '[[:cntrl:]]'
regexp_replace('ภาษาที่ हिंदी', '[^[:alpha:]]', '', 'g'), regexp_replace('हिन्दी!', '\W', '', 'g')
'Müller' SIMILAR TO '[[:alpha:]]+', 'É' SIMILAR TO '[[:upper:]]', 'ab' SIMILAR TO 'a|b'

-- Other forms.
array_remove(ARRAY[2.5], '2.53')::text, array_remove(ARRAY[sum(price)], 2.304)::text FROM events WHERE id < 3
at, e.at AT TIME ZONE 'UTC' FROM (SELECT ts AS at FROM events) e
current_time::time = localtime, extract(hour FROM current_time) = extract(hour FROM now())
width_bucket(57, 0, 100, 100), width_bucket(58, 0, 100, 100), width_bucket(29, 0, 100, 100)
to_char(max(price), NULL) FROM events
to_date(max(code), NULL) FROM events
format(NULL, max(code)) FROM events
max(code) SIMILAR TO NULL FROM events
to_char(day, 'MMSP') FROM events
customer_id FROM customers c WHERE NOT EXISTS (SELECT FROM events e WHERE e.customer_id = c.customer_id)
timestamp 'epoch' + (1772345730500 + id) * interval '1 millisecond' FROM events
to_date('2026-03-01 06:15:30', 'YYYY-MM-DD'), to_date('01/03/2026T06:15', 'DD/MM/YYYY'), to_timestamp('2026-03-01', 'YYYY-MM-DD HH24:MI')
-- Forms next to those that are refused because DuckDB would compute them differently.
ntile(k) OVER (PARTITION BY k ORDER BY id) FROM (SELECT id, id % 2 + 1 AS k FROM events) s
ntile((SELECT count(*)::int FROM customers)) OVER (ORDER BY id) FROM events
generate_series(timestamptz '2026-10-30', '2026-11-01 01:45-04', '1 day')
g FROM generate_series(timestamptz '2026-10-30 01:30', '2026-11-01 01:15-05', '1 day') g
'int8'::regtype, CAST('text' AS regtype), 'events'::regclass AS r, 'differential.events'::regclass::text AS t, 'in ' || 'differential'::regnamespace
to_regclass('events'), to_regclass('missing'), to_regtype('int4') AS t, to_regclass('events') IS NULL, 'pg_class'::regclass
oid::regclass::text AS t FROM pg_class WHERE oid = 'events'::regclass
substring(v FROM '\d+(?:\.\d+)?'), substring(v FROM '-?\d*\.?\d+(?:[eE][-+]?\d+)?'), regexp_match(v, '^(.*)/([^/]*)$'),
  regexp_match(v, '^(?:https?://)?(?:www\.)?([^/]+)'), regexp_match(v, '(\d{1,3})(?:\.(\d{1,3})){3}'), substring(v FROM '.{0,20}org.{0,20}'),
  substring(v FROM '[\w.+-]+@[\w-]+(?:\.[\w-]+)+'), regexp_replace(v, '(?:(a)|(o))+', '_', 'g'), substring(v FROM '//(.*?)/'),
  regexp_replace(v, '\s*[[:punct:]]+\s*', ' ', 'g'), regexp_match(v, '^([a-z]+)://([^:/]+)(?::([[:digit:]]+))?(/[^?]*)?(?:\?(.*))?')
  FROM (VALUES ('https://www.a.org:80/x/12.5e3?q=1'), ('bo@a.org, 10.0.12.1')) t (v)
-- A regclass prints as its name and compares as its OID.
oid::regclass, oid::regclass::text, relnamespace::regnamespace, to_json(oid::regclass) FROM pg_class WHERE oid::regclass = 'events'::regclass
to_regclass('events') UNION ALL SELECT to_regclass('customers')
relname FROM pg_class WHERE oid IN (SELECT t::regclass FROM unnest(ARRAY['events', 'customers']) t) AND relnamespace <> 'pg_catalog'::regnamespace
relname FROM pg_class WHERE oid = ANY ($1::regclass[]) <<< {events,customers}
0::regclass, 99::regclass AS r, format('%s', 'int8'::regtype), pg_typeof(1) = 'int4'::regtype
id, 'abc' = ANY (array_agg(code) OVER (PARTITION BY customer_id)) FROM events ORDER BY id
id, customer_id = ANY (array_agg(customer_id) OVER w), customer_id <> ALL (array_agg(customer_id) OVER w) FROM events
  WINDOW w AS (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) ORDER BY id
id, price >= ALL (array_agg(price) OVER (PARTITION BY customer_id)), speed < ANY (array_agg(n) OVER ()) FROM events ORDER BY id
id, price / 3 > ANY (array_agg(price) OVER (PARTITION BY customer_id)), day = ANY (array_agg(ts) OVER ()) FROM events ORDER BY id
id, 'c' = ANY (string_to_array(lag(code) OVER (ORDER BY id), '_')), NULL = ANY (array_agg(id) OVER ()) FROM events ORDER BY id
id, max(id) OVER () = ANY (array_agg(id) OVER (PARTITION BY customer_id)), (SELECT 3) = ANY (array_agg(id) OVER (ORDER BY id)) FROM events ORDER BY id
id, max(code) OVER (PARTITION BY customer_id) LIKE ANY (array_agg(code) OVER (ORDER BY id)) FROM events WHERE id < 6 ORDER BY id
customer_id, 2 = ANY (array_append(ARRAY[0::bigint], count(*))), 2 <> ALL (array_append(ARRAY[0::bigint], sum(1))) FROM events GROUP BY 1 ORDER BY 1
customer_id FROM events GROUP BY 1 HAVING min(id) + 1 = ANY (array_agg(id)) AND 'abc' <> ALL (array_agg(code)) ORDER BY 1
customer_id, 1 = ANY (array_append(ARRAY[5], grouping(customer_id))) FROM events GROUP BY ROLLUP (customer_id) ORDER BY 1, 2
id, id = ANY (array_remove(array_agg(id) OVER (PARTITION BY id), id)), id = ALL (array_remove(array_agg(id) OVER (PARTITION BY id), id)) FROM events ORDER BY id
customer_id, rank() OVER (ORDER BY sum(speed) DESC), rank() OVER (ORDER BY avg(speed)) FROM events GROUP BY 1 ORDER BY 1
id, count(*) OVER (PARTITION BY floor(speed / 10)), row_number() OVER (ORDER BY speed * 3.6, id), rank() OVER (ORDER BY sqrt(abs(speed))) FROM events ORDER BY id
id, rank() OVER (ORDER BY (payload ->> 'level')::int), count(*) OVER (PARTITION BY split_part(code, '_', 1), day + id) FROM events ORDER BY id
id, sum(id) OVER (ORDER BY speed * 2 RANGE BETWEEN 10 PRECEDING AND CURRENT ROW), rank() OVER (ORDER BY code || 'error('')') FROM events WHERE id IN (2, 3) ORDER BY id
id, rank() OVER (ORDER BY CASE WHEN speed <> 0 THEN 1 / speed END) FROM events ORDER BY id
id, n NOT IN (SELECT (payload ->> 'level')::int FROM events i WHERE i.customer_id = o.customer_id + 1 AND random() < 2) FROM events o ORDER BY 1
array_agg(id ORDER BY id) FROM events o WHERE id NOT IN (SELECT (payload ->> 'level')::int FROM events i WHERE i.customer_id = o.customer_id)
term::text, (SELECT count(*) FROM events WHERE day < date '2026-02-01' + term + interval '1 day') FROM (VALUES (interval '1 month'), ('30 days')) t (term) ORDER BY 2
code, id, count(*) FROM events GROUP BY GROUPING SETS ((1), (events.code, id), (code)) ORDER BY 1, 2
WITH RECURSIVE times AS (SELECT day AS v FROM events UNION ALL SELECT local_ts FROM events) SELECT v FROM times ORDER BY 1
WITH RECURSIVE amounts AS (SELECT n AS v FROM events UNION ALL SELECT price FROM events) SELECT sum(v) FROM amounts
-- The range check of an array in a correlated subquery.
(SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY p.id::float8 * p.id) FROM events p WHERE p.n = e.n) FROM events e ORDER BY id
