-- Growth, shares and statistics
WITH m AS (SELECT date_trunc('month', ts) AS month, sum(price) AS revenue FROM events GROUP BY 1)
  SELECT month, round((revenue / lag(revenue) OVER (ORDER BY month) - 1) * 100, 2) || '%', revenue - avg(revenue) OVER () FROM m
customer_id, sum(n * price) / nullif(sum(n), 0), sum(speed * n) / nullif(sum(n), 0), count(*) FILTER (WHERE is_active)::decimal / count(*) FROM events GROUP BY 1
round(avg(extract(epoch FROM ts - day)) / 3600, 1), max(extract(epoch FROM ts - day) / 60)::int, sum(extract(epoch FROM ts - day))::bigint / 60 FROM events
CASE WHEN avg(price) > 10 THEN 'high' WHEN avg(price) BETWEEN 1.15 AND 10 THEN 'mid' END, avg(price) IS NULL, avg(id) = 1.5 FROM events GROUP BY customer_id
id FROM events, (SELECT avg(price) AS m, stddev(price) AS s FROM events) t WHERE abs(price - m) > 1.5 * s
ntile(4) OVER (ORDER BY price / id), percent_rank() OVER (ORDER BY price / id DESC), round(cume_dist() OVER (ORDER BY id)::numeric * 100, 1) FROM events
(avg(id) || ' days')::interval, make_interval(secs => avg(id)), interval '1 hour' / avg(id), avg(id) * 100 || '%' FROM events
max(day) + avg(id)::int, repeat('*', ceil(avg(id))::int), lpad(round(avg(price), 1)::text, 12), to_char(avg(n), 'FM999G999G990D0') FROM events
greatest(avg(id), max(speed)), least(1, sum(price) / 7), coalesce(avg(id) FILTER (WHERE false), -1), nullif(avg(id), 3.5) FROM events
count(*) FROM (SELECT DISTINCT round(price / 3) * 3, sign(price - 1.2), trunc(n / 7.0) FROM events) t
sum(DISTINCT id / 2 / 2.0), string_agg((id / 4.0)::text, ',' ORDER BY id / 4.0 DESC), bool_or(id / 4.0 = 1), mode() WITHIN GROUP (ORDER BY customer_id / 2.0) FROM events
a.m = b.m, a.m - b.m FROM (SELECT avg(id) AS m FROM events) a JOIN (SELECT 3.50 AS m) b ON a.m = b.m
* FROM (SELECT avg(id) AS m FROM events) a JOIN (SELECT sum(id) / 6.0 AS m FROM events) b USING (m)
(id / 2.0, id) IN ((1, 2), (1.5, 3)), (id / 2.0, id) IN (SELECT 1, 2), (id / 2.0, 1) > (1, 0), id / 2.0 IS DISTINCT FROM 1 FROM events
id = ANY(ARRAY(SELECT id / 2.0 FROM events)), id / 2.0 = ANY(ARRAY(SELECT id FROM events)), ARRAY[id / 2.0] = ARRAY[1.0], ARRAY[id / 2.0] @> ARRAY[1.5] FROM events
ARRAY[id / 2.0] || 1.0, array_append(ARRAY[id / 2.0], 2), cardinality(ARRAY[id / 2.0]), ARRAY[id / 2.0]::int[], array_position(ARRAY[id / 2.0], 1) FROM events
ARRAY[speed]::numeric[], array_agg(id) OVER (ORDER BY id)::numeric[], string_to_array('1.5,2', ',')::numeric[] FROM events
to_jsonb(t), json_build_array(m, m::int) FROM (SELECT avg(id) AS m, array_agg(id / 4.0 ORDER BY id) AS a FROM events) t
(to_jsonb(t)->>'m') FROM (SELECT avg(id) AS m FROM events) t
pg_typeof(id / 2.0)::text, pg_typeof(round(avg(id) OVER (), 1))::text, pg_typeof(sqrt(id))::text, pg_typeof(ARRAY[id / 2.0])::text FROM events
width_bucket(price / 2, ARRAY[0, 0.6, 10]), width_bucket(id, 0, 7, 3), width_bucket(price, 20, 0, 4), cbrt(id / 2.0), atan2(id / 2.0, 1) FROM events
power(id, 2), power(price, 2), id ^ 0.5, 10 ^ floor(log(abs(price))), exp(1.0), ln(2::numeric) / ln(10::numeric), sqrt(sum(n::bigint * n) OVER ()) FROM events
ceil(count(*) / 4.0), ceil(count(*)::float / 4), (count(*) + 3) / 4, ceiling(sum(price))::int % 7, floor(avg(id))::text, round(avg(id), 0)::text FROM events
VALUES (1, (SELECT avg(id) FROM events)), (2, 7), (3, NULL)
SELECT avg(id) AS v FROM events UNION ALL SELECT 2 UNION ALL (SELECT price FROM events ORDER BY price LIMIT 1) ORDER BY v
SELECT 2 AS v UNION SELECT 3.5 UNION SELECT avg(id) FROM events
SELECT * FROM (SELECT id, id / 2.0 FROM events) a EXCEPT SELECT id, 1 FROM events
DISTINCT ON (floor(id / 2.0)) id FROM events ORDER BY floor(id / 2.0), id DESC
max(a), min(a), avg(a), sum(a), stddev_pop(a)::real, percentile_cont(0.5) WITHIN GROUP (ORDER BY a) FROM (SELECT avg(price) AS a FROM events GROUP BY customer_id) t
id / 4.0 > $1, $2 * avg(id) OVER (), avg(id) OVER () IN ($3, $4), coalesce(n / 2.0, $5) FROM events <<< 0.5 <<< 1e-3 <<< 3.50 <<< 1 <<< 0.25

-- Documents
payload->'gps'->'lat', payload#>>'{gps}', payload->>'tags', json_extract_path_text(payload, 'tags', '1'), payload->'level'->'x', payload->0 FROM events
payload->>'level' AS level, count(*) FROM events GROUP BY payload->>'level' ORDER BY (payload->>'level')::int DESC
payload::jsonb ?| ARRAY['name', 'gps'], payload::jsonb->'tags' ? 'a', payload::jsonb->'tags' @> '"b"', '{"level": 3}' <@ payload::jsonb, payload::jsonb <> '{}' FROM events
id, k FROM events, LATERAL jsonb_object_keys(payload::jsonb) k
e.id, x->>'a', (x->>'b')::numeric / 3 FROM events e, jsonb_array_elements('[{"a": "é\n", "b": 1.0}, {"b": "2"}]') x WHERE id = 1
jsonb_object_agg(customer_id, id ORDER BY id), json_object_agg(day, ts ORDER BY id) FROM events WHERE id < 6
jsonb_build_object('b', 1, 'a', jsonb_build_array(1.50, payload), 'b', NULL)::text, json_build_object('j', payload::jsonb)::text FROM events
coalesce(payload::jsonb->'tags', '[]') || '["z"]', CASE WHEN id = 1 THEN '{"b":1,"a":2}' ELSE payload::jsonb END::text FROM events
jsonb_array_length(payload::jsonb->'tags'), jsonb_typeof(payload::jsonb->'gps'), (payload::jsonb->'gps') IS NOT NULL, payload::jsonb->'gps' = 'null' FROM events
(array_agg(payload::jsonb ORDER BY id))[2]::text, (array_agg(payload::jsonb->'level' ORDER BY id))[1]->>0 FROM events
v::text FROM unnest(ARRAY['{"b":1,"a":2}']::jsonb[] || '{"{\"d\":1,\"c\":2}"}'::jsonb[]) v
v FROM unnest(ARRAY['10', '9']::jsonb[]) v ORDER BY v
array_to_json(array_agg(t ORDER BY id))::text, array_to_json(array_agg(row_to_json(t) ORDER BY id))::text FROM (SELECT id, day, digest, ts - day AS elapsed, ratio FROM events) t
$1::jsonb->>'a', $2::json->>'a', payload::jsonb @> $3, (payload::jsonb || $4::jsonb)::text FROM events <<< {"a": 1e1} <<< {"a": 1e1} <<< {"level":3.0} <<< {"a":1}
BEGIN ;; UPDATE events SET payload = '{"b":1,"a":2}'::jsonb WHERE id = 1 ;; UPDATE events SET payload = '{"b":1,"a":2}' WHERE id = 2 ;; SELECT payload::text FROM events
BEGIN ;; DELETE FROM events WHERE payload->>'level' = '3' AND payload::jsonb @> '{"tags": ["a"]}' ;; SELECT id FROM events

-- Calendars
count(*) FILTER (WHERE extract(isodow FROM d) < 6), max(d)::date - min(d)::date FROM generate_series('2026-02-01'::date, '2026-03-31', '1 day') d
extract(year FROM day + interval '9 months'), 'FY' || to_char(day + interval '9 months', 'YY'), (date_trunc('quarter', day) + interval '3 months - 1 day')::date FROM events
extract(year FROM age(ts, day)) * 12 + extract(month FROM age(ts, day)), age(day, date '2024-01-31')::text, justify_interval(ts - day)::text FROM events
date_trunc('week', ts)::date + 6, date_part('week', day), to_char(day, 'W/WW'), date_trunc('minute', ts - day), (ts - day)::time FROM events
least(ts, day + 1) - greatest(local_ts, day), (ts AT TIME ZONE 'UTC')::time - time '06:00', day::timestamptz AT TIME ZONE 'Asia/Tokyo' FROM events
to_timestamp(round(extract(epoch FROM ts) / 900) * 900), to_timestamp(ceil(date_part('epoch', ts) / 60) * 60) AT TIME ZONE 'UTC', to_timestamp(1772345730123 / 1000.0 + id) FROM events
to_char(price * interval '1 second', 'MI:SS.MS'), (n / 3600) || ':' || lpad((n % 3600 / 60)::text, 2, '0'), (price || ' minutes')::interval FROM events
(day, day + 7) OVERLAPS (ts, local_ts), (local_ts, interval '-1 day') OVERLAPS (day, NULL), (time '06:00', time '07:00') OVERLAPS (ts::time, ts::time) FROM events
