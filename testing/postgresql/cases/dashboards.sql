-- What dashboards commonly send. None of these may be refused.

-- Time buckets and ranges
extract(epoch FROM ts)::bigint / 300 * 300 FROM events
floor(extract(epoch FROM ts) / 300) * 300 AS "time", avg(speed) FROM events GROUP BY 1 ORDER BY 1
to_timestamp(floor(extract(epoch FROM ts) / 3600) * 3600), count(*) FROM events GROUP BY 1
extract(epoch FROM ts) AS "time", extract(epoch FROM local_ts) * 1000 FROM events
id FROM events WHERE ts BETWEEN '2026-03-01T00:00:00Z' AND '2026-03-08T06:59:59.5Z'
id FROM events WHERE ts >= '2026-03-08 02:00' AND ts < '2026-11-01'
id FROM events WHERE ts >= date '2026-01-01'
id FROM events WHERE ts::date = '2026-01-01'
id FROM events WHERE ts > now() - interval '100 years'
id FROM events WHERE day >= current_date - 36500
id FROM events WHERE ts >= to_timestamp(1772345730) AND local_ts < '2026-03-08T03:00:00Z'
date_trunc('day', ts), count(*) FROM events GROUP BY 1 ORDER BY 1 DESC
date_trunc('hour', ts), sum(n) FROM events GROUP BY date_trunc('hour', ts) ORDER BY date_trunc('hour', ts)
date_trunc('week', ts), date_trunc('quarter', local_ts), date_trunc('month', day) FROM events
date_trunc('day', ts, 'Europe/Berlin') FROM events
date_trunc('day', ts AT TIME ZONE 'Europe/Berlin') AT TIME ZONE 'Europe/Berlin' FROM events
ts AT TIME ZONE zone FROM events JOIN customers USING (customer_id)
date_bin('15 minutes', ts, '2000-01-01'), date_bin('1 day', local_ts, timestamp '2001-01-01 06:00') FROM events
CAST(ts AS date), date(ts), ts::timestamp, ts::time, local_ts::timestamptz FROM events
CAST(date_trunc('week', CAST(ts AS timestamp) + INTERVAL '1 day') AS timestamp) + INTERVAL '-1 day' FROM events
extract(hour FROM ts), extract(dow FROM ts), extract(second FROM ts), date_part('doy', ts) FROM events
CAST(extract(month FROM day) AS integer), extract(year FROM day) / 10, extract(week FROM day) FROM events
ts + interval '1 day', ts - interval '1 month', day + 1, day - date '2026-01-01' FROM events
extract(epoch FROM ts - lag(ts) OVER (ORDER BY ts)) / 60 FROM events
max(ts) - min(ts), age(max(local_ts), min(local_ts)) FROM events
ts + id * interval '1 minute', ts + (id || ' days')::interval FROM events
to_char(ts, 'YYYY-MM-DD HH24:MI'), to_char(day, 'Mon YYYY'), to_char(local_ts, 'IYYY-"W"IW') FROM events
to_char(price, 'FM9,999,990.00'), to_char(speed, '990.9') FROM events
to_timestamp('2026-03-01 08:15', 'YYYY-MM-DD HH24:MI'), to_date('01/03/2026', 'DD/MM/YYYY')
make_date(2026, 3, 1), make_interval(days => 3), ts::text FROM events
current_date = (now() AT TIME ZONE current_setting('TimeZone'))::date

-- Series
generate_series(1, 3)
* FROM generate_series(1, 10, 4)
g / 2 FROM generate_series(1, 3) g
d::date FROM generate_series(date '2026-03-07', date '2026-03-09', interval '1 day') AS d
g.day, count(e.id) FROM generate_series('2026-03-07'::timestamptz, '2026-03-09', '1 day') AS g (day)
  LEFT JOIN events e ON date_trunc('day', e.ts) = g.day GROUP BY 1 ORDER BY 1
unnest(ARRAY['a', 'b']), 1

-- Numbers
n / 2, n % 2, n / 2.0, n::float / 3, price / 3, price * 1.19 FROM events
round(speed::numeric, 5), round(speed), round(price), round(price / 7, 2), ceil(speed), floor(price) FROM events
round(1.0049::numeric, 2), round(0.123456::float8::numeric, 5), 123456789::float
count(*), count(DISTINCT customer_id), sum(n), avg(n), min(price), max(code), sum(price), avg(price) FROM events
sum(n) / count(*), sum(customer_id) / count(*), sum(id) / 4 FROM events
round(100.0 * count(*) FILTER (WHERE is_active) / nullif(count(*), 0), 1) AS percent FROM events
sum(CASE WHEN is_active THEN 1 ELSE 0 END)::numeric / count(*), avg(is_active::int) FROM events
round(avg(speed)::numeric, 2), round(avg(price), 2), coalesce(sum(price), 0), stddev(speed) FROM events
percentile_cont(0.3) WITHIN GROUP (ORDER BY price), percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM events
width_bucket(speed, 0, 100, 10), floor(speed / 10) * 10, greatest(n, 0), abs(price) FROM events

-- Order
id, n FROM events ORDER BY n DESC
id, n FROM events ORDER BY n DESC NULLS LAST LIMIT 2 OFFSET 1
id, rank() OVER (ORDER BY speed DESC), sum(price) OVER (PARTITION BY customer_id ORDER BY id) FROM events
DISTINCT ON (customer_id) customer_id, ts FROM events ORDER BY customer_id, ts DESC
customer_id, count(*) FROM events GROUP BY customer_id HAVING count(*) > 0 ORDER BY count DESC, 1
string_agg(code, ', ' ORDER BY code DESC), array_agg(n ORDER BY n DESC) FROM events
count, sum FROM (SELECT count(*), sum(n) FROM events) AS totals
WITH daily AS (SELECT ts::date AS day, sum(id) AS total FROM events GROUP BY 1) SELECT day, total / 2 FROM daily

-- Text
code LIKE 'a\_c', code LIKE '%\%', code ILIKE 'p0%', code SIMILAR TO 'P0%', code ~ '\d', code !~* '^A' FROM events
format('%s-%s', code, id), code || '-' || id, concat(code, ' ', n), concat_ws('/', code, price) FROM events
lower(code), length(code), left(code, 2), substring(code FROM 2 FOR 2), split_part(code, ' ', 1) FROM events
regexp_replace(code, '\d', '#', 'g'), substring(code FROM '\d+'), lpad(id::text, 3, '0'), initcap(code) FROM events
id AS "Event ID", code AS Code, CASE WHEN n > 0 THEN 'up' END FROM events WHERE code IN ('abc', 'a_c')

-- JSON
payload->'gps', payload->>'level', payload->'gps'->>'lat', payload#>>'{gps,lat}', payload->'tags'->>0 FROM events
id FROM events WHERE id > 0 AND payload->'gps' IS NOT NULL
sum((payload->>'level')::int), avg((payload->'gps'->>'lat')::numeric) FROM events
id FROM events WHERE payload::jsonb @> '{"level": 3}' OR payload::jsonb ? 'name'
id, tag FROM events, json_array_elements_text(payload->'tags') AS tag
json_build_object('id', id, 'code', code), json_array_length(payload->'tags') FROM events
json_agg(n ORDER BY id) FROM events

-- Parameters
id FROM events WHERE ts >= $1 AND customer_id = $2 <<< 2026-03-08 02:00 <<< 8
id FROM events WHERE day = $1 <<< 2026-03-01 +02
id FROM events WHERE code = ANY($1) OR id = ANY($2) <<< {abc,a_c} <<< {}
id FROM events WHERE code LIKE $1 ORDER BY id LIMIT $2 <<< a\_% <<< 5
date_trunc($1, ts), n / $2 FROM events <<< day <<< 2
id FROM events WHERE ts > $1::timestamptz - $2::interval <<< 2026-03-09 <<< 1 day
id FROM events WHERE digest = $1 OR digest = '\x00' <<< \xdeadbeef
regr_intercept(3 * v + 0.001, v), regr_sxy(v * v, 7 - v), covar_pop(v, 1 / v) FROM (SELECT g * 0.1::float8 AS v FROM generate_series(1, 99) g) t
regr_intercept(y, x) FROM (VALUES (0.3001::float8, 0.1::float8), (0.6, 0.2), (2.1, 0.7)) AS t (y, x)
d, sum(count(*)) OVER (ORDER BY d RANGE '6 days' PRECEDING) FROM (SELECT date_trunc('day', ts) AS d FROM events) t GROUP BY d
c.customer_id, count(e.*), json_agg(e.* ORDER BY id) FROM customers c LEFT JOIN events e USING (customer_id) GROUP BY 1
