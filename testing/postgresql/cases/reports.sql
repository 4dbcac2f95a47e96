-- Metabase
CAST("e"."ts" AS date) AS "ts", COUNT(*) AS "count" FROM "events" AS "e" GROUP BY CAST("e"."ts" AS date) ORDER BY CAST("e"."ts" AS date) ASC
(DATE_TRUNC('week', (ts + INTERVAL '1 day')) + INTERVAL '-1 day') AS "ts", SUM(price) AS "sum" FROM events GROUP BY 1 ORDER BY 1 ASC
CAST(SUM(CASE WHEN is_active = TRUE THEN 1 ELSE 0.0 END) AS DOUBLE PRECISION) / NULLIF(CAST(COUNT(*) AS DOUBLE PRECISION), 0.0) AS "share" FROM events
SUM(CASE WHEN speed > 10 THEN 1 ELSE 0.0 END) / COUNT(*) AS "share" FROM events
COALESCE(NULLIF(((CAST(extract(isodow from ts) AS integer) + 1) % 7), 0), 7) AS "ts" FROM events
FLOOR(((price - -12.5) / 12.5)) * 12.5 + -12.5 AS "price", COUNT(*) FROM events GROUP BY FLOOR(((price - -12.5) / 12.5)) * 12.5 + -12.5
SUBSTRING(code, 1, 1234) AS "substring12", LOWER(code) LIKE '%a%' FROM events
(payload#>> array['gps', 'lat']::text[])::decimal AS "payload → gps → lat" FROM events
(payload#>> (array[$1]::text[]))::bigint FROM events <<< level
SUM(COUNT(*)) OVER (ORDER BY DATE_TRUNC('month', ts) ASC ROWS UNBOUNDED PRECEDING) FROM events GROUP BY DATE_TRUNC('month', ts)
CAST(extract(year from AGE(DATE_TRUNC('day', ts), DATE_TRUNC('day', local_ts))) AS integer) * 12 + CAST(extract(month from AGE(ts, day)) AS integer) FROM events
CAST(TRUNC((extract(epoch from ts) - extract(epoch from local_ts)) / 3600) AS integer) FROM events
CEIL((CAST(extract(doy from (DATE_TRUNC('week', day + INTERVAL '1 day') + INTERVAL '-1 day')) AS integer) / 7.0)) FROM events
TIMEZONE('Asia/Tokyo', TIMEZONE('UTC', local_ts)), STDDEV_POP(price) OVER (), VAR_POP(speed) OVER () FROM events
TRUE AS "_" FROM events WHERE 1 <> 1 LIMIT 0

-- Tableau, Power BI, Looker and dbt
CAST(TRUNC(EXTRACT(YEAR FROM ts)) AS INTEGER) AS "yr:ts:ok", SUM(CAST(1 AS BIGINT)) AS "sum:Number of Records:ok" FROM events GROUP BY 1 HAVING (COUNT(1) > 0)
(CASE WHEN SUM(n) = 0 THEN NULL ELSE CAST(SUM(price) AS DOUBLE PRECISION) / SUM(n) END) FROM events GROUP BY customer_id
DATE_TRUNC('QUARTER', CAST(day AS TIMESTAMP)), (1 + CAST(EXTRACT(DOW FROM day) AS INTEGER)) FROM events
CAST(FLOOR((7 + EXTRACT(DOY FROM day) - 1 + EXTRACT(DOW FROM DATE_TRUNC('YEAR', day))) / 7) AS BIGINT) FROM events
(CAST(DATE_TRUNC('DAY', CAST(ts AS DATE)) AS DATE) + -(EXTRACT(DOW FROM ts)) * INTERVAL '1 DAY') FROM events
(EXTRACT(EPOCH FROM CAST(ts AS TIMESTAMP))::BIGINT / (60 * 60 * 24)) - (EXTRACT(EPOCH FROM day)::BIGINT / 86400) FROM events
(DATE '1900-01-01' + 45000.25 * INTERVAL '1 DAY'), CAST(day AS DATE) - DATE '1900-01-01' FROM events
EXTRACT(YEAR FROM ts) * 100 + EXTRACT(MONTH FROM ts), EXTRACT(YEAR FROM ts) || '-Q' || EXTRACT(QUARTER FROM ts) FROM events
"_"."id", "_"."a0" FROM (SELECT "rows"."id" AS "id", sum(cast("rows"."speed" AS decimal)) AS "a0" FROM events "rows" GROUP BY "id") "_" WHERE NOT "_"."a0" IS NULL LIMIT 1000001
count(distinct("code")) + max(case when "code" is null then 1 else 0 end) AS "a0" FROM events "$Table"
TO_CHAR(DATE_TRUNC('month', ts AT TIME ZONE 'America/Los_Angeles'), 'YYYY-MM'), DATE(ts AT TIME ZONE 'America/Los_Angeles') FROM events
MOD(EXTRACT(DOW FROM ts)::integer - 1 + 7, 7), TRIM(TO_CHAR(ts, 'Day')), TO_CHAR(DATE_TRUNC('quarter', ts), 'YYYY-"Q"Q') FROM events
COALESCE((SUM(DISTINCT CAST(FLOOR(COALESCE(price, 0) * (1000000 * 1.0)) AS DECIMAL(38,0)) + id * 100000000000) - SUM(DISTINCT id * 100000000000)) / (1000000 * 1.0), 0) FROM events
md5(cast(coalesce(cast(id as TEXT), '_null_') || '-' || coalesce(cast(ts as TEXT), '_null_') || coalesce(price::text, '') || coalesce(speed::text, '') as TEXT)) FROM events
((ts)::date - (day)::date) * 24 + date_part('hour', (ts)::timestamp) - date_part('hour', (day)::timestamp) FROM events
day + ((interval '1 month') * (id)), cast(date_trunc('month', day) + ((interval '1 month') * 1) + ((interval '1 day') * -1) as date) FROM events

-- Time series
floor(extract(epoch from local_ts)/0.5)*0.5 AS "time", max(speed) FROM events GROUP BY 1 ORDER BY 1
floor((customer_id * 250000000)/60)*60 AS "time", floor(n/1000/60)*60 FROM events
g::date AS d, count(e.id), coalesce(avg(e.price), 0) FROM generate_series(date '2026-03-01', date '2026-03-09', '1 day') g LEFT JOIN events e ON e.ts::date = g::date GROUP BY 1 ORDER BY 1
g FROM generate_series(timestamp '2026-01-31', '2026-06-30', '1 month') g
g FROM generate_series(timestamptz '2026-03-06 02:30', '2026-03-11', '1 day') g
g FROM generate_series((SELECT date_trunc('month', min(ts)) FROM events), (SELECT max(ts) FROM events), interval '3 months') g
g FROM generate_series(timestamptz '2026-11-01 00:00', '2026-11-01 03:00', '30 min') g
date_trunc('hour', ts) + (extract(minute FROM ts)::int / 15) * interval '15 min' FROM events
date_trunc('hour', ts) + floor(date_part('minute', ts) / 5) * interval '5 minutes' FROM events
timestamp 'epoch' + customer_id * 250000000.5 * interval '1 second', timestamptz 'epoch' + n * interval '1 millisecond' FROM events
ts - (id || ' days')::interval, ts + make_interval(days => id, mins => 5), ts - id * '1 week'::interval FROM events
avg(ts - local_ts), max(ts) - min(ts), sum(ts - day), (max(ts) - min(ts)) / count(*) FROM events
justify_hours(sum(id * interval '7 hours')), justify_days(interval '75 days'), justify_interval(interval '1 mon -1 hour') FROM events
to_char(ts - day, 'DD HH24:MI:SS'), to_char(id * interval '5000 seconds', 'HH24:MI:SS') FROM events WHERE id < 3
ts::time BETWEEN '06:00' AND '18:00', ts::time, local_ts::time(0) FROM events
id FROM events WHERE (ts, ts + interval '1 day') OVERLAPS (timestamptz '2026-03-08', timestamptz '2026-03-09')
(day, interval '7 days') OVERLAPS (date '2026-03-08', date '2026-03-08') FROM events
id, count(*) OVER (ORDER BY ts RANGE BETWEEN CURRENT ROW AND '7 days 00:44:30' FOLLOWING) FROM events
t, count(*) OVER (ORDER BY t RANGE '1 day' PRECEDING) FROM generate_series(timestamptz '2026-10-31', '2026-11-03', '1 day') t
id, sum(id) OVER (ORDER BY day RANGE BETWEEN INTERVAL '1 month' PRECEDING AND CURRENT ROW) FROM events
id, sum(id) OVER (ORDER BY price RANGE BETWEEN 0.095 PRECEDING AND 0.104 FOLLOWING) FROM events
to_char(ts, 'IYYY-"W"IW'), to_char(ts, 'Mon YYYY'), to_char(ts, 'FMHH12 AM'), to_char(ts, 'YYYY-MM-DD"T"HH24:MI:SS"Z"') FROM events
to_char(ts, 'YYYY-MM-DD HH24:MI TZ') FROM events
to_date(to_char(ts, 'YYYYMM'), 'YYYYMM'), to_char(day, 'YYYYMMDD')::int FROM events
make_date(extract(year FROM day)::int, 1, 1), day - extract(dow FROM day)::int, day + time '08:30' FROM events
extract(day FROM ts - day), extract(hours FROM ts - local_ts), date_part('days', age(ts, day)) FROM events
ts > day, ts = local_ts, greatest(ts, day), least(local_ts, day), coalesce(ts, 'infinity') FROM events
ts - local_ts > '1 hour', ts - day BETWEEN interval '0' AND interval '1 month' FROM events
(ts AT TIME ZONE c.zone)::date, date_trunc('day', ts, c.zone) FROM events JOIN customers c USING (customer_id)
local_ts AT TIME ZONE 'UTC' AT TIME ZONE 'EST', ts AT TIME ZONE '+02', ts AT TIME ZONE 'PST8PDT', local_ts AT TIME ZONE 'US/Eastern' FROM events
percentile_cont(0.5) WITHIN GROUP (ORDER BY ts - day) FROM events
percentile_disc(0.5) WITHIN GROUP (ORDER BY ts), mode() WITHIN GROUP (ORDER BY code) FROM events
extract(epoch FROM age(ts, day)) / 86400, extract(epoch FROM avg(ts - day) OVER ()) FROM events
timestamptz '1883-11-18 12:00+00'::text, timestamptz '2100-07-01 12:00+00'::timestamp, timestamptz '1500-01-01 00:00+00'::date
date_bin('1 week', ts, '2001-01-01'), date_bin('90 min', local_ts, timestamp '2030-01-01') FROM events
current_date - current_date, now() > ts - interval '100 years', date_trunc('month', current_date) <= now() FROM events

-- Cohorts, funnels, sessions and rankings
WITH f AS (SELECT customer_id, min(ts)::date AS first_day FROM events GROUP BY 1)
  SELECT (ts::date - first_day) / 7 AS week, round(count(DISTINCT customer_id) * 100.0 / max(count(DISTINCT customer_id)) OVER (), 1) || '%' FROM events JOIN f USING (customer_id) GROUP BY 1
id, sum((gap > interval '30 minutes' OR gap IS NULL)::int) OVER (ORDER BY ts, id) FROM (SELECT *, ts - lag(ts) OVER (ORDER BY ts) AS gap FROM events) t
min(day), max(day) FROM (SELECT day, day - (row_number() OVER (ORDER BY day))::int AS island FROM events) t GROUP BY island
DISTINCT ON (customer_id) customer_id, id FROM events ORDER BY customer_id, is_active DESC, id
id, cume_dist() OVER w, ntile(3) OVER w, dense_rank() OVER w, sum(price) OVER w / sum(price) OVER () FROM events WINDOW w AS (ORDER BY price DESC, id)
(array_agg(code ORDER BY ts DESC))[1], (array_agg(id ORDER BY speed DESC NULLS LAST))[1:2], array_remove(array_agg(n ORDER BY id), NULL) FROM events
string_agg(code || ':' || n, ', ' ORDER BY n DESC), string_agg(DISTINCT customer_id::text, '|' ORDER BY customer_id::text DESC) FROM events
count(DISTINCT (customer_id, is_active)), count((customer_id, n)), count(events.*) FROM events
c.customer_id, count(e.*), count(e) FROM customers c LEFT JOIN events e USING (customer_id) GROUP BY 1
c.customer_id, e IS NULL, e IS NOT NULL FROM customers c LEFT JOIN events e USING (customer_id)
c.name, json_agg(e ORDER BY e.id) FROM customers c LEFT JOIN (SELECT id, customer_id FROM events) e USING (customer_id) GROUP BY 1
c.customer_id, c.name, count(*) FROM customers c JOIN events e USING (customer_id) GROUP BY c.customer_id
coalesce(customer_id::text, 'total'), sum(price) FROM events GROUP BY GROUPING SETS ((customer_id), ()) ORDER BY grouping(customer_id), 1
id FROM events WHERE (ts, id) < ('2026-03-08 07:00+00', 3) ORDER BY ts DESC, id DESC LIMIT 2
id, (customer_id, n) NOT IN (SELECT customer_id, 7 FROM customers) FROM events
id, (customer_id, is_active) IN (SELECT customer_id, is_active FROM events WHERE id > 3) FROM events
id, (customer_id, is_active) = (SELECT 8, NULL::boolean) FROM events
id FROM events ORDER BY (customer_id, is_active) DESC
id FROM events ORDER BY code COLLATE "C" DESC NULLS LAST, lower(code)
id FROM events ORDER BY array_position(ARRAY[9, 7], customer_id::int), id
corr(speed, price), regr_slope(speed, extract(epoch FROM ts)), regr_intercept(n, id), covar_samp(ratio, id) FROM events
corr(id, (id - 3) * (id - 3)), regr_intercept(2 * id, id) FROM events WHERE id < 6
stddev(speed) / avg(speed), stddev(ratio), round(stddev(n), 2), avg(ratio), sum(ratio) FILTER (WHERE id < 3), max(ratio) * 1.1 FROM events
sum(v) FROM (SELECT 0.1::real AS v FROM generate_series(1, 1000)) t
sum(v::float8), avg(v) FROM (SELECT 0.1::real AS v FROM generate_series(1, 1000)) t
sum(v), stddev(v) > 0 FROM (SELECT g * 0.1::float8 AS v FROM generate_series(1, 1000) g) t
percentile_cont(0.95) WITHIN GROUP (ORDER BY g), percentile_disc(0.07) WITHIN GROUP (ORDER BY g), percentile_disc(ARRAY[0.29, 0.57, 0.58]) WITHIN GROUP (ORDER BY g) FROM generate_series(1, 100) g
percentile_disc(0.3) WITHIN GROUP (ORDER BY g DESC), percentile_disc(0.55::float8) WITHIN GROUP (ORDER BY g) FROM generate_series(1, 100) g
bool_and(is_active), bool_or(NOT is_active), max(is_active::int), sum(CASE is_active WHEN true THEN price END) FROM events GROUP BY customer_id
id, lag(n, id % 2) OVER (ORDER BY id), lead(code, 1, 'none') OVER (ORDER BY id), lag(ts, 1, ts) OVER (ORDER BY id) FROM events
id, string_agg(code, '>') OVER (ORDER BY id), array_agg(n) FILTER (WHERE n > 0) OVER (ORDER BY id DESC) FROM events
x.* FROM events CROSS JOIN LATERAL (VALUES ('n', n::numeric), ('price', price), ('half', n / 2.0)) x (metric, value)
u.v, u.i FROM unnest(ARRAY['x', 'y']) WITH ORDINALITY u (v, i)
generate_series(1, 3), unnest(ARRAY['a', 'b'])
ARRAY(SELECT n FROM events ORDER BY n DESC), ARRAY(SELECT id FROM events WHERE false)
customer_id FROM events ORDER BY customer_id DESC FETCH FIRST 3 ROWS WITH TIES
WITH t AS MATERIALIZED (SELECT * FROM events), u AS NOT MATERIALIZED (SELECT 1) SELECT count(*) FROM t, u
WITH RECURSIVE t (i, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT i + 1, path || (i + 1) FROM t WHERE i < 3) SELECT * FROM t
WITH RECURSIVE d AS (SELECT date '2026-01-30' AS v UNION ALL SELECT (v + interval '1 month')::date FROM d WHERE v < '2026-04-01') SELECT * FROM d
(SELECT id FROM events WHERE customer_id = c.customer_id) FROM customers c
(SELECT max(e.id)) FROM events e
id, (SELECT count(*) FROM events b WHERE b.customer_id IS NOT DISTINCT FROM a.customer_id HAVING count(*) > 1) FROM events a
* FROM (SELECT id, price FROM events) a FULL JOIN (SELECT 1.104 AS price) b USING (price)
id AS n, n AS id FROM events WHERE n > 2 ORDER BY n
1 AS x, (SELECT x FROM (SELECT 2) t) FROM (SELECT 3 AS x) u
(SELECT n + 1 FROM (SELECT 5 AS n, n AS m) t WHERE m > 0) FROM events
x.* FROM events, LATERAL (SELECT 100 AS n, n / 2 AS half) x
(SELECT 100 AS n WHERE n > 5) FROM events

-- Formatting
to_char(price, 'FM$999,999,990.00'), to_char(n, '9,999,999,999'), to_char(speed, '990D0'), to_char(id, 'fm000') FROM events
to_char(price, 'L9G999G999D99'), to_char(price, '9999999.99PR') FROM events
to_number('1,234.50', '9,999.99'), to_number('12', '99')
price::money FROM events
round(speed::numeric, 1)::text || ' km/h', round(speed)::text, ceil(price)::text, (price * 1.5)::text, (-price)::text FROM events
(price + 1)::text, abs(price)::text, sum(price) OVER ()::text, (price % 1)::text, extract(second FROM ts)::text, extract(epoch FROM day)::text FROM events
v::text FROM (VALUES (1.5), (2.25), (3)) t (v)
greatest(price, 2)::text, nullif(price, 0)::text, lag(price, 1, 0) OVER (ORDER BY id)::text FROM events
ARRAY[1.5, 2.25]::text, array_to_string(ARRAY[1, 2.5], ',')
(v / 1)::text, (v + 1)::text FROM (SELECT 1 AS v UNION ALL SELECT 2.50) t
round(price, -1)::text, trunc(price, 1)::text, round(n, 2)::text, (1e2 * id)::text, (10 ^ id)::text, (1.10 ^ 2)::text FROM events
lpad(id::text, 3, '0'), rpad(code, 4, '.'), repeat('█', (speed / 20)::int), left(code, -1), right(code, 2) FROM events
initcap(lower(code)), upper(code), translate(code, 'abc', 'X'), btrim(code, 'P0'), reverse(code), position('0' IN code) FROM events
code ILIKE ANY (ARRAY['%A%', 'p%']), code NOT LIKE ALL ('{a%,5%}'), code ~* '^[a-z]+$', code SIMILAR TO '%(0|c)', code ^@ 'a' FROM events
substring(code FROM '\d+')::int, regexp_replace(code, '\D', '', 'g'), (regexp_match(code, '(\w)(\d+)'))[2] FROM events
regexp_count(code, '\d'), regexp_substr(code, '\d+'), regexp_like(code, 'p', 'i') FROM events
regexp_replace(code, '\s+|_', '-', 'g'), regexp_replace(code, '^(.)(.*)$', '\2\1'), regexp_replace(code, '0*$', '') FROM events
split_part('a.b.c', '.', -1), string_to_array('a,b', ',') @> '{a}', cardinality(regexp_split_to_array(code, '\s+')) FROM events
code::varchar(2), code::char(3), id::varchar(1), code::name FROM events
concat(is_active, ts, day, price, speed, payload), is_active::text, is_active || '!' FROM events
format('%s has %s', code, round(price)), format('%10s|%-6s|', code, n), quote_literal(price) FROM events
pg_size_pretty(n::bigint), pg_size_pretty(sum(customer_id * 100000) OVER ()) FROM events
num_nulls(n, is_active), num_nonnulls(n, code, is_active) FROM events
lower('İ'), upper('ǆ'), upper('ﬁ'), lower('ΟΔΟΣ'), 'É' ILIKE 'é', 'ß' ILIKE 'SS', length('👨‍👩‍👧')
encode(sha256(code::bytea), 'hex'), convert_from(digest, 'UTF8') FROM events WHERE id = 5
hashtext(code) FROM events
'a' < 'B', max(code), min(name) FROM events, customers
2 * 6371 * asin(sqrt(sin(radians(speed - 52.5) / 2) ^ 2 + cos(radians(52.5)) * cos(radians(speed / 2)) * power(sin(radians(price - 13.4) / 2), 2))) FROM events WHERE id < 4
sind(30), cosd(60), atan2d(1, 1)
scale(price), min_scale(price) FROM events

-- JSON
payload->>'level', (payload->>'level')::int > 5, payload->'tags'->>0, payload->'tags'->>-1, payload->'gps' IS NULL FROM events
id FROM events WHERE payload::jsonb @> '{"level": 3}' AND payload::jsonb ? 'gps'
id FROM events WHERE payload::jsonb->'level' = '3'
id, t FROM events, json_array_elements_text(payload->'tags') t
id, key, value FROM events, jsonb_each_text(payload::jsonb) WHERE id IN (2, 5)
json_object_agg(id, price ORDER BY id), jsonb_agg(jsonb_build_object('t', ts, 'v', speed) ORDER BY id) FROM events
coalesce(json_agg(code) FILTER (WHERE false), '[]'), to_json(max(day)), to_jsonb(array_agg(id ORDER BY id)) FROM events
row_to_json(e) FROM events e
row_to_json(ROW(id, ts, price)) FROM events
json_build_object('a', ROW(1, 'x'))
payload::jsonb - 'level', payload::jsonb || '{"x": 1}' FROM events
* FROM json_to_recordset('[{"a": 1}]') AS t (a int)
jsonb_path_query_first(payload::jsonb, '$.level') FROM events
(payload::jsonb->'level')::int, (payload::jsonb->'gps'->'lat')::numeric * 2, (payload::jsonb)['level'] FROM events
('"3"'::jsonb)::numeric
('null'::jsonb)::int
('1'::jsonb)::boolean
sum((payload->>'level')::numeric) / 3, json_typeof(min(payload::text)::json) FROM events

-- Parameters
id FROM events WHERE ts BETWEEN $1 AND $2 <<< 2026-03-01T00:00:00.000Z <<< 2026-03-08
id FROM events WHERE customer_id = ANY($1) AND code <> ALL($2) <<< {7,8} <<< {abc}
id FROM events WHERE ($1::text IS NULL OR code LIKE '%' || $1 || '%') LIMIT $2 OFFSET $3 <<< _c <<< 5 <<< 0
id FROM events WHERE ts > $1::timestamptz - $2::interval <<< 2026-03-09 03:30 <<< 1 day
id FROM events WHERE day = $1 <<< 2026-03-08 23:00:00-08
id FROM events WHERE price IN ($1, $2) OR speed = $3 OR ratio = $4 <<< 1.104 <<< 19.990 <<< 1.2e2 <<< 0.1
price * $1, n * $2::float8, round(price, $3), $4 || code FROM events <<< 1.19 <<< 0.5 <<< 1 <<< x
(price * $1)::text, ($2::numeric / 3)::text FROM events <<< 1.190 <<< 1.000000000000000000000000
coalesce(n, $1), CASE WHEN is_active = $2 THEN $3 ELSE 0.5 END, greatest(price, $4) FROM events <<< 0 <<< t <<< 1.25 <<< 1.115
ts AT TIME ZONE $1, to_char(ts, $2), date_bin($3, ts, $4) FROM events <<< Asia/Tokyo <<< HH24 <<< 1 hour <<< 2000-01-01 00:30
percentile_cont($1::float8) WITHIN GROUP (ORDER BY speed) FROM events <<< 0.9
id, ntile($1) OVER (ORDER BY id), sum(id) OVER (ORDER BY id ROWS $2 PRECEDING) FROM events <<< 2 <<< 1
* FROM unnest($1::int[], $2::text[]) AS t (a, b) <<< {1,2} <<< {x}
v * 3, v / 3, v::text FROM unnest($1::numeric[]) v <<< {1.5,0.25,100}
id FROM events WHERE price = ANY($1::numeric[]) <<< {1.10000000000000000000000001,19.99}
id FROM events WHERE ts = ANY($1::timestamptz[]) OR day = ANY($2) <<< {"2026-03-08 07:00"} <<< {2024-02-29}
$1::date + $2::int, $3::int / $4::int, $5::uuid <<< 2026-01-31 <<< 30 <<< 7 <<< 2 <<< A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11
payload->>$1, payload->'tags'->>$2::int FROM events <<< level <<< 1

-- Writes
BEGIN ;; UPDATE events SET price = price * 1.075, speed = speed / 3, ratio = ratio / 3, n = price / 3 ;; SELECT price, speed, ratio, n FROM events
BEGIN ;; UPDATE events SET n = id, id = id + 10 ;; SELECT id, n FROM events
BEGIN ;; UPDATE events SET price = (SELECT avg(price) FROM events) WHERE price IS NULL ;; SELECT price FROM events
BEGIN ;; UPDATE events e SET price = e.price / t.total * 100 FROM (SELECT customer_id, sum(price) AS total FROM events GROUP BY 1) t WHERE t.customer_id = e.customer_id ;; SELECT id, price FROM events
BEGIN ;; UPDATE events SET n = v.n, ts = v.ts::timestamptz FROM (VALUES (1, 2.5, '2026-07-01'), (2, 3.5, NULL)) v (id, n, ts) WHERE v.id = events.id ;; SELECT n, ts FROM events
BEGIN ;; UPDATE customers c SET name = 'x' FROM events e WHERE e.customer_id = c.customer_id ;; TABLE customers
BEGIN ;; UPDATE events SET (n, code) = (SELECT 1, 'a') ;; SELECT n, code FROM events
BEGIN ;; UPDATE events SET n = n + 1
BEGIN ;; UPDATE events SET price = price * 100000
BEGIN ;; UPDATE events SET id = 1
BEGIN ;; UPDATE events SET n = DEFAULT, day = day + 1, ts = ts + '1 day', is_active = NOT is_active ;; SELECT n, day, ts, is_active FROM events
BEGIN ;; UPDATE events SET payload = json_build_object('p', price, 't', ts) ;; SELECT payload, payload->>'p', payload->>'t' FROM events
BEGIN ;; UPDATE events SET n = 0 WHERE id = 1 RETURNING id, n / 2
BEGIN ;; UPDATE events SET n = n WHERE false ;; DELETE FROM events WHERE NULL ;; INSERT INTO events SELECT * FROM events LIMIT 0
BEGIN ;; DELETE FROM events WHERE customer_id NOT IN (SELECT customer_id FROM customers) ;; SELECT id FROM events
BEGIN ;; DELETE FROM events a USING events b WHERE a.customer_id = b.customer_id AND a.id <= b.id ;; SELECT id FROM events
BEGIN ;; WITH old AS (SELECT id FROM events ORDER BY ts DESC LIMIT 2) DELETE FROM events WHERE id IN (TABLE old) ;; SELECT id FROM events
BEGIN ;; DELETE FROM events WHERE 10 / n > 1
BEGIN ;; INSERT INTO customers VALUES (7, 'x', NULL), (11, 'y', NULL), (11, 'z', NULL) ON CONFLICT DO NOTHING ;; TABLE customers
BEGIN ;; INSERT INTO customers VALUES (11, 'y'), (11, 'z') ON CONFLICT (customer_id) DO UPDATE SET name = excluded.name
BEGIN ;; INSERT INTO customers (customer_id, name) VALUES (7, 'y'), (7, 'z') ON CONFLICT (customer_id) DO UPDATE SET name = excluded.name
BEGIN ;; INSERT INTO customers AS c (customer_id, name) VALUES (7, 'Acme'), (8, 'x') ON CONFLICT (customer_id) DO UPDATE SET name = excluded.name, zone = excluded.zone
  WHERE c.name IS DISTINCT FROM excluded.name ;; TABLE customers
BEGIN ;; INSERT INTO events (id, price) VALUES (1, 0.005) ON CONFLICT (id) DO UPDATE SET price = events.price + excluded.price * 10 ;; SELECT price FROM events
BEGIN ;; INSERT INTO customers VALUES (7, 'x', 'y') ON CONFLICT ON CONSTRAINT customers_pkey DO NOTHING
BEGIN ;; INSERT INTO customers VALUES (12) ;; TABLE customers
BEGIN ;; INSERT INTO customers VALUES (12, 'a', 'b'), (12, 'a', 'b')
BEGIN ;; INSERT INTO customers (name) VALUES ('a')
BEGIN ;; INSERT INTO events (id, n, price, ts, is_active) VALUES ($1, $2, $3, $4, $5) <<< 9 <<< -0 <<< 1.005 <<< 2026-03-08 02:30 <<< off ;; SELECT * FROM events WHERE id = 9
BEGIN ;; MERGE INTO customers c USING events e ON c.customer_id = e.customer_id WHEN MATCHED THEN UPDATE SET name = e.code
BEGIN ;; MERGE INTO customers c USING events e ON c.customer_id = e.customer_id WHEN MATCHED THEN DELETE
BEGIN ;; MERGE INTO customers c USING (SELECT customer_id, avg(id) AS a FROM events WHERE id < 6 GROUP BY 1) s ON c.customer_id = s.customer_id
  WHEN MATCHED AND a < 2 THEN DELETE WHEN MATCHED THEN UPDATE SET name = round(a, 1) WHEN NOT MATCHED THEN INSERT VALUES (s.customer_id, 'new', NULL) ;; TABLE customers
CREATE TABLE scratch AS SELECT id, price FROM events ;; DELETE FROM scratch WHERE price / 3 * 3 <> price ;; TABLE scratch
CREATE TABLE scratch AS SELECT id, speed FROM events ;; DELETE FROM scratch WHERE round(speed::numeric) = 3 OR floor(id / 2.0) = 2 ;; TABLE scratch
CREATE TABLE scratch AS SELECT id, n FROM events ;; DELETE FROM scratch WHERE n + 1 > 5
CREATE TABLE scratch AS SELECT id FROM events WITH NO DATA ;; TABLE scratch
CREATE TABLE scratch (a, b) AS VALUES (1, 1 / 3.0), (2, 0.5) ;; TABLE scratch
CREATE TABLE scratch AS SELECT 'a' AS t, NULL AS u, 1.5 AS v ;; INSERT INTO scratch VALUES ('b', '1.5', 1.25) ;; TABLE scratch
CREATE TABLE scratch AS SELECT sum(price) AS total FROM events ;; UPDATE scratch SET total = total / 7 ;; TABLE scratch
CREATE TABLE scratch (a int DEFAULT 5, b int) ;; INSERT INTO scratch (b) VALUES (1) ;; TABLE scratch
CREATE TABLE scratch (a int CHECK (a > 0)) ;; INSERT INTO scratch VALUES (0)
CREATE TABLE scratch (a int UNIQUE) ;; INSERT INTO scratch VALUES (0), (0)
CREATE TABLE scratch (a bigint REFERENCES customers) ;; INSERT INTO scratch VALUES (0)
CREATE TABLE scratch (a int, b int GENERATED ALWAYS AS (a / 2) STORED) ;; INSERT INTO scratch VALUES (3) ;; TABLE scratch
CREATE TABLE scratch (LIKE customers) ;; INSERT INTO scratch VALUES (1, 'a', 'b'), (1, 'a', 'b') ;; TABLE scratch
CREATE TABLE scratch (a float8 PRIMARY KEY) ;; INSERT INTO scratch VALUES (0), ('-0')
CREATE TABLE scratch (a timestamptz(3)) ;; INSERT INTO scratch VALUES ('2026-01-01 00:00:00.9996') ;; TABLE scratch
CREATE TABLE scratch (a real, b int) ;; INSERT INTO scratch VALUES (0.1, 7) ;; ALTER TABLE scratch ALTER a TYPE float8, ALTER b TYPE bigint ;; SELECT a, b / 2 FROM scratch
CREATE TABLE scratch (a text) ;; INSERT INTO scratch VALUES ('abcd') ;; ALTER TABLE scratch ALTER a TYPE varchar(2)
CREATE TABLE scratch (a timestamp) ;; INSERT INTO scratch VALUES ('2026-01-01') ;; ALTER TABLE scratch ALTER a TYPE timestamptz ;; TABLE scratch
CREATE TABLE scratch (a int) ;; INSERT INTO scratch VALUES (7) ;; ALTER TABLE scratch ALTER a TYPE bigint USING a * 2 ;; TABLE scratch
CREATE TABLE scratch (a int) ;; INSERT INTO scratch VALUES (NULL) ;; ALTER TABLE scratch ALTER a SET NOT NULL
CREATE TABLE scratch (a int) ;; INSERT INTO scratch DEFAULT VALUES ;; TRUNCATE scratch ;; TABLE scratch

-- Views
CREATE TABLE scratch (a int) ;; CREATE VIEW scratch_v AS SELECT * FROM scratch ;; ALTER TABLE scratch ADD b int ;; TABLE scratch_v
CREATE TABLE scratch AS SELECT 1 AS a, 2 AS b ;; CREATE VIEW scratch_v AS SELECT a FROM scratch ;; ALTER TABLE scratch RENAME a TO c ;; ALTER TABLE scratch RENAME b TO a ;; TABLE scratch_v
CREATE VIEW scratch AS SELECT id, coalesce(price, 0) AS p, price / 4 AS q FROM events ;; SELECT p::text FROM scratch
CREATE VIEW scratch AS SELECT price / 4 AS q FROM events ;; SELECT q * q, q / 7, sum(q) OVER (), round(q, 1)::text FROM scratch
CREATE VIEW scratch AS SELECT payload::jsonb AS j FROM events ;; SELECT j->>'level', j::text FROM scratch
CREATE VIEW scratch AS SELECT '{"b":1,  "a":2}'::jsonb AS j ;; SELECT j::text FROM scratch
CREATE VIEW scratch AS SELECT ts - day AS elapsed, ARRAY[id, n] AS pair, ts::time AS clock, NULL AS nothing FROM events ;; SELECT elapsed / 2, pair[2] / 2, clock, nothing FROM scratch
CREATE VIEW scratch AS SELECT array_agg(id / 2.0 ORDER BY id) AS halves FROM events ;; SELECT round(halves[1]) FROM scratch
CREATE VIEW scratch AS SELECT customer_id, sum(price) / sum(sum(price)) OVER () AS share FROM events WHERE id <> 5 GROUP BY 1 ;; CREATE VIEW scratch_v AS SELECT share * 100 AS percent FROM scratch ;; TABLE scratch_v
CREATE VIEW scratch AS SELECT id, n / 2.0 AS half FROM events ORDER BY n DESC ;; SELECT array_agg(id) FROM scratch
CREATE MATERIALIZED VIEW scratch AS SELECT 1 ;; TABLE scratch

-- COPY
BEGIN ;; COPY customers FROM STDIN WITH CSV HEADER DELIMITER ';' <<< a;b;c <<< 1;"x;y"; <<< 2;"line <<< break";"" ;; TABLE customers
BEGIN ;; COPY customers FROM STDIN (FORMAT csv) <<< 1,a
BEGIN ;; COPY customers FROM STDIN (FORMAT csv) <<< 1,a,b,c
BEGIN ;; COPY customers FROM STDIN (FORMAT csv) <<< 1,a,b <<<  <<< 2,a,b
BEGIN ;; COPY customers FROM STDIN (FORMAT csv) <<< 7,a,b
BEGIN ;; COPY customers FROM STDIN (FORMAT csv) <<< 1,a,b <<< \. <<< 2,a,b ;; TABLE customers
BEGIN ;; COPY customers FROM STDIN (FORMAT csv, FORCE_NULL (name)) <<< 1,"","" ;; TABLE customers
BEGIN ;; COPY customers FROM STDIN (FORMAT csv, HEADER match) <<< customer_id,zone,name <<< 1,a,b
BEGIN ;; COPY customers FROM STDIN (FORMAT csv, QUOTE '''', ESCAPE '\', NULL 'NULL') <<< 1,'a\'b','NULL' <<< 2,NULL, ;; TABLE customers
BEGIN ;; COPY events (id, speed, ratio, payload) FROM STDIN (FORMAT csv) <<< 9, 1e3 ,-inf,"{""a"":  1.0}" ;; SELECT speed, ratio, payload::text, payload->>'a' FROM events

-- Rows, names and clauses
row_to_json(t)::text, to_jsonb(t)::text FROM (SELECT id, price, speed, ts, payload, ARRAY[n] AS a FROM events) t
json_agg(t ORDER BY id)::text, jsonb_agg(t ORDER BY id)::text FROM (SELECT id, id / 4.0 * 4 = id AS b, code FROM events) t
json_build_object('a', id, 'b', json_build_array(price, code, NULL), 3, true)::text, json_build_object()::text FROM events
json_object_agg(id, code ORDER BY id)::text, json_agg(DISTINCT customer_id)::text, json_agg(ARRAY[id] ORDER BY id)::text FROM events
to_json(E'a\x1fb\x7f"\\/é'::text)::text, to_jsonb(E'a\x1f'::text)::text
'{"a": {"x" : 1.50 , "x": 1e2}, "a" : [ 0.1234567890123456789 ]}'::json->>'a', ('{"b": [1e2, -0.0, "\u00e9"]}'::jsonb->'b')::text
row_to_json(t) FROM (SELECT id, id FROM events) t
row_to_json(t) FROM (SELECT count(*), 1 + 1, 'a' AS "Mixed Case") t
to_json(e.*), json_agg(c.*) OVER () FROM (SELECT id, ts FROM events WHERE id = 1) e, (SELECT 1.50 AS v, timestamp '2026-01-01' AS t) c
c.customer_id, row_to_json(e), count(e) OVER () FROM customers c LEFT JOIN (SELECT id, customer_id FROM events) e ON e.customer_id = c.customer_id
c.customer_id, json_agg(e.*) FROM customers c LEFT JOIN (SELECT customer_id FROM events) e ON e.customer_id = c.customer_id GROUP BY 1
c::text FROM customers c
md5(c::text), concat(c), format('%s', ROW(1, 'a b')) FROM customers c
array_agg(c ORDER BY customer_id) FROM customers c
array_agg((id, n) ORDER BY id) FROM events
ARRAY[ROW(1, 2)]
(SELECT c FROM customers c LIMIT 0), coalesce(c, c) FROM customers c
count(DISTINCT c), count(*) FROM customers c, events
a.customer_id, a = b, a IS DISTINCT FROM b FROM customers a JOIN customers b USING (customer_id)
json_agg(ROW(id, ts) ORDER BY id), json_agg(json_build_object('v', price / 3) ORDER BY id) FROM events
payload::jsonb->'level', count(*) FROM events GROUP BY 1
payload::jsonb->>'level' FROM events GROUP BY payload::jsonb
count(DISTINCT v::jsonb) FROM (VALUES ('1.0'), ('1.00'), ('{"a":1}'), ('{"a": 1}')) t (v)
payload::jsonb->'level' AS level FROM events ORDER BY level
payload::jsonb->'level' FROM events ORDER BY 1
j FROM (SELECT payload::jsonb->'level' AS j FROM events) t ORDER BY j
jsonb_agg(DISTINCT payload::jsonb->'level') FROM events
key, value::text FROM json_each('{"b": 1.0, "a": [1,  2], "b": null}')
i, v FROM jsonb_array_elements('[1.50, {"b":1,"a":2}]') WITH ORDINALITY t (v, i)
'x' || payload, payload::jsonb || '1', 'a' || (payload->'level')::text FROM events WHERE id = 5
jsonb_strip_nulls(payload::jsonb)::text, json_strip_nulls(payload)::text, payload::jsonb - '{gps,tags}'::text[], payload#>'{tags,-1}' FROM events
v, count(*) FROM (VALUES (interval '1 day'), ('24 hours'), ('25 hours')) t (v) GROUP BY 1 HAVING count(*) = 1
max(v), min(v) FROM (VALUES (interval '1 day'), ('25 hours'), ('1 mon -31 days')) t (v)
v FROM (VALUES (interval '1 day'), ('25 hours'), ('2 days -30 hours'), ('1 mon -31 days')) t (v) ORDER BY v
v FROM (VALUES (ARRAY[1, NULL]), (ARRAY[1]), (ARRAY[1, 2]), ('{}'), (NULL)) t (v) ORDER BY v DESC
v FROM edge_uuid ORDER BY v
v FROM edge_float8 WHERE v <> 0 ORDER BY -v DESC
customer_id AS id, count(*) FROM events GROUP BY customer_id ORDER BY max(id) DESC
n AS customer_id FROM events ORDER BY -customer_id, id
-id AS n, sum(n) OVER (PARTITION BY n > 0) FROM events
max(n) AS n FROM events GROUP BY customer_id HAVING max(n) > 3 ORDER BY max(n)
1 AS customer_id FROM events e JOIN customers c USING (customer_id) WHERE customer_id = 8
DISTINCT ON (1) customer_id, n FROM events ORDER BY 1 DESC, 2 DESC
id FROM events WHERE NOT is_active = false AND NOT n IS NULL OR id BETWEEN 5 AND 6 AND NOT id IN (5)
(SELECT id FROM events ORDER BY n DESC LIMIT 1) UNION ALL (SELECT id FROM events ORDER BY n LIMIT 1) ORDER BY 1 DESC
SELECT n FROM events INTERSECT ALL SELECT customer_id FROM events
SELECT ratio FROM events UNION SELECT price FROM events
SELECT ratio FROM events UNION ALL SELECT 16777217
SELECT day FROM events UNION ALL SELECT local_ts FROM events UNION ALL SELECT ts FROM events
coalesce(ratio, price), CASE WHEN id > 2 THEN ratio ELSE n END, ratio * price, ratio + n FROM events
* FROM events a NATURAL JOIN events b
* FROM (events e JOIN customers c USING (customer_id)) j
j.* FROM (SELECT 1 AS a, 2 AS b) x JOIN (SELECT 2 AS b) y USING (b) AS j
count(*) FROM events a, customers b RIGHT JOIN customers c ON false
a.id, b.id FROM events a JOIN events b ON a.ratio = b.speed OR a.n = b.ratio
* FROM (SELECT ratio AS v FROM events) a JOIN (SELECT 0.1 AS v UNION SELECT 16777217) b USING (v)
sum(n), count(*) FROM events WHERE false GROUP BY ROLLUP (customer_id)
customer_id + 1, customer_id IS NULL, count(customer_id) FROM events GROUP BY CUBE (customer_id, (is_active, n))
1 FROM events HAVING true
'a', 1 + 1 FROM events ORDER BY count(*)
unnest(ARRAY[3, 1, 2]) AS v, count(*) OVER (), row_number() OVER () ORDER BY v LIMIT 2
unnest(string_to_array(code, '_')) AS part, count(*) FROM events GROUP BY 1
generate_series(1, 2), count(*) FROM events
DISTINCT unnest(ARRAY[id % 2, 5]) FROM events
sum(id) OVER (w ROWS 1 PRECEDING), sum(id) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) FROM events WINDOW w AS (ORDER BY n DESC)
id, count(*) OVER (ORDER BY n DESC RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING), count(*) OVER (ORDER BY ratio RANGE 1.4 PRECEDING) FROM events WHERE id <> 4
id, sum(n) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 1 FOLLOWING), nth_value(n, 9) OVER (), max(code) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM events
sum(id) OVER (ORDER BY id ROWS -1 PRECEDING) FROM events
d, sum(count(*)) OVER (ORDER BY d RANGE BETWEEN '6 days' PRECEDING AND '1 month' FOLLOWING) FROM (SELECT date_trunc('day', ts) AS d FROM events) t GROUP BY d
mode() WITHIN GROUP (ORDER BY n), mode() WITHIN GROUP (ORDER BY is_active), percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FILTER (WHERE id < 5) FROM events
percentile_disc(0.9) WITHIN GROUP (ORDER BY g), percentile_disc(0.1) WITHIN GROUP (ORDER BY g), percentile_disc(0.7) WITHIN GROUP (ORDER BY g DESC), percentile_disc(0.35) WITHIN GROUP (ORDER BY g),
  percentile_disc(0.99) WITHIN GROUP (ORDER BY g), percentile_disc(0) WITHIN GROUP (ORDER BY g DESC) FROM generate_series(1, 200) c, generate_series(1, c) g GROUP BY c
percentile_cont(0) WITHIN GROUP (ORDER BY id DESC), percentile_cont(ARRAY[0, 0.3]) WITHIN GROUP (ORDER BY id DESC) FROM events
percentile_disc(1 / 3.0) WITHIN GROUP (ORDER BY id), percentile_disc(2 / 3.0) WITHIN GROUP (ORDER BY id) FROM events
avg(ts - day) FILTER (WHERE id < 3), sum(DISTINCT price), avg(DISTINCT speed), stddev_pop(id::smallint) FROM events
ceil(-speed / 1000), round(-speed / 1000), (-0.001::float8)::numeric(5,1), round((-speed / 1000)::numeric), to_char(-speed / 1000, 'FM0.0') FROM events
(sum(speed) / 0.5)::int, count(*)::real / 7, 1.0 * count(*) / 7, count(*) % 4 * 1.5 FROM events
extract(hour FROM ts) / 6, date_part('hour', ts) / 6, extract(dow FROM day)::int / 2, floor(extract(minute FROM ts) / 15) * 15 || 'm' FROM events
ts - interval '1.5 months', day + interval '36 hours', local_ts + 0.5 * interval '1 year', (ts - local_ts) * 1.5, -(ts - day) FROM events
to_char(price, '999'), to_char(-n, 'FM999MI'), to_char(0.5, '9.9'), to_char(0, 'FM999'), to_char(1234.5, 'FM9,999.'), to_char(id / 8.0, 'FM0.99') FROM events
to_timestamp(n)::date, to_timestamp(price * 1000), to_timestamp('13', 'HH24')::time FROM events
substring(code, 2), substr(code, 0, 3), substring(code FOR 2), overlay(code PLACING '*' FROM 2), trim(LEADING 'a' FROM code), ascii(code) FROM events
code LIKE '%!%' ESCAPE '!', code LIKE '_____', code ILIKE 'STRAßE%', code || NULL, code BETWEEN 'A' AND 'a' FROM events
CREATE VIEW scratch AS SELECT * FROM events e JOIN customers USING (customer_id) ;; TABLE scratch
CREATE VIEW scratch AS SELECT g.*, t.* FROM generate_series(1, 2) g, (SELECT 1, count(*) FROM events) t WHERE EXISTS (SELECT * FROM events) ;; TABLE scratch
CREATE TABLE scratch (a int) ;; CREATE VIEW scratch_v AS TABLE scratch ;; ALTER TABLE scratch ADD b int ;; TABLE scratch_v
CREATE TABLE scratch AS SELECT 7 AS a ;; CREATE VIEW scratch_v AS SELECT id FROM events WHERE EXISTS (SELECT FROM scratch WHERE a = n) ;; ALTER TABLE scratch ADD n int ;; TABLE scratch_v
CREATE TABLE scratch AS SELECT 7 AS a ;; CREATE VIEW scratch_v AS SELECT id FROM events WHERE EXISTS (SELECT 1 FROM scratch WHERE a = n) ;; ALTER TABLE scratch ADD n int ;; TABLE scratch_v
CREATE TABLE scratch AS SELECT 7 AS customer_id ;; CREATE VIEW scratch_v AS SELECT zone FROM scratch NATURAL JOIN customers ;; ALTER TABLE scratch ADD name text ;; TABLE scratch_v
CREATE TABLE scratch AS SELECT 1::numeric AS a ;; INSERT INTO scratch VALUES (1.5) ;; TABLE scratch
CREATE TABLE scratch AS SELECT sum(price) AS a FROM events ;; COPY scratch FROM STDIN <<< 1.005 ;; TABLE scratch
CREATE TABLE scratch AS SELECT customer_id, sum(price) AS a, round(avg(price), 2) AS b FROM events GROUP BY 1 ;; INSERT INTO scratch SELECT 1, sum(price), round(avg(price), 2) FROM events ;; TABLE scratch
BEGIN ;; UPDATE customers SET name = (SELECT 'x' AS zone WHERE zone = 'UTC') ;; TABLE customers
BEGIN ;; INSERT INTO customers SELECT 20, 'a' ;; INSERT INTO customers (VALUES (21, 'b', 'c')) ;; TABLE customers
BEGIN ;; UPDATE events SET payload = payload::jsonb || jsonb_build_object('p', price) ;; SELECT payload::text FROM events
