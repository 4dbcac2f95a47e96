-- Date and time patterns
to_char(ts, 'YYYY-MM-DD"T"HH24:MI:SS.MS US OF TZH:TZM') FROM events ORDER BY id
to_char(ts, 'FMDay, FMDDth FMMonth YYYY, FMHH12:MI a.m.') FROM events ORDER BY id
to_char(local_ts, 'DAY day Dy MON mon Month RM rm DDTH 100%') FROM events ORDER BY id
to_char(local_ts, 'IYYY-IW-ID IDDD IY I YYY YY Y CC "Q"Q WW W DDD D J SSSS FF1 FF4 BC') FROM events ORDER BY id
to_char(day, 'yyyy/mm/dd hh24 hh pm') FROM events ORDER BY id
to_char(day, '') FROM events ORDER BY id
to_char(ts - timestamptz '2026-03-02 00:00+00', 'DD HH24:MI:SS') FROM events ORDER BY id
to_date(to_char(day, 'DD Mon YYYY'), 'DD Mon YYYY') FROM events ORDER BY id
to_date(to_char(day, 'YYYYMMDD'), 'YYYYMMDD') FROM events ORDER BY id
to_timestamp(to_char(local_ts, 'MM/DD/YYYY HH12:MI:SS.US AM'), 'MM/DD/YYYY HH12:MI:SS.US AM') FROM events ORDER BY id

-- Partial input
to_date('2026-03', 'YYYY-MM')
to_date('2026 060', 'YYYY DDD')
to_date('2026-02-30', 'YYYY-MM-DD')
to_date('26-2-3', 'YYYY-MM-DD')
to_timestamp('2026-03-01 01:02:03.4', 'YYYY-MM-DD HH24:MI:SS.MS')
to_timestamp('2026-03-01 01:02:03.45', 'YYYY-MM-DD HH24:MI:SS.US')
to_timestamp('2026-03-01 12:02', 'YYYY-MM-DD HH:MI')
to_char(interval '30 hours 5 minutes', 'HH24:MI HH12'), to_char(time '00:05', 'HH:MI AM')

-- Number patterns
to_char(x, '999'), to_char(x, 'FM999'), to_char(x::float8, '999')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '000'), to_char(x, 'FM000'), to_char(x::float8, '000')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '9,999.99'), to_char(x, 'FM9,999.99'), to_char(x::float8, '9,999.99')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '9G990D00'), to_char(x, 'FM9G990D00'), to_char(x::float8, '9G990D00')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '9099.909'), to_char(x, 'FM9099.909'), to_char(x::float8, '9099.909')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, 'S9999.0'), to_char(x, 'FMS9999.0'), to_char(x::float8, 'S9999.0')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '9999.9S'), to_char(x, 'FM9999.9S'), to_char(x::float8, '9999.9S')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '9999MI'), to_char(x, 'FM9999MI'), to_char(x::float8, '9999MI')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '$9,999,999.00'), to_char(x, 'FM$9,999,999.00'), to_char(x::float8, '$9,999,999.00')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x
to_char(x, '990.0%'), to_char(x, 'FM990.0%'), to_char(x::float8, '990.0%')
  FROM unnest(ARRAY[0, 0.5, -0.001, -12.345, 100, 999.995, 1234.5, -1234567, NULL]) x

-- Fields, buckets and zones
extract(epoch FROM ts), extract(second FROM ts), extract(milliseconds FROM ts) FROM events ORDER BY id
extract(epoch FROM local_ts), extract(second FROM local_ts), extract(milliseconds FROM local_ts) FROM events ORDER BY id
extract(dow FROM ts), extract(isodow FROM ts), extract(doy FROM ts), extract(week FROM ts) FROM events ORDER BY id
extract(dow FROM local_ts), extract(isodow FROM local_ts), extract(doy FROM local_ts), extract(week FROM local_ts) FROM events ORDER BY id
extract(isoyear FROM ts), extract(quarter FROM ts), extract(decade FROM ts) FROM events ORDER BY id
extract(isoyear FROM local_ts), extract(quarter FROM local_ts), extract(decade FROM local_ts) FROM events ORDER BY id
extract(century FROM ts), extract(millennium FROM ts), extract(julian FROM ts) FROM events ORDER BY id
extract(century FROM local_ts), extract(millennium FROM local_ts), extract(julian FROM local_ts) FROM events ORDER BY id
date_trunc('milliseconds', ts), date_trunc('milliseconds', local_ts), date_trunc('milliseconds', day), date_trunc('milliseconds', ts, 'Asia/Kathmandu') FROM events ORDER BY id
date_trunc('hour', ts), date_trunc('hour', local_ts), date_trunc('hour', day), date_trunc('hour', ts, 'Asia/Kathmandu') FROM events ORDER BY id
date_trunc('day', ts), date_trunc('day', local_ts), date_trunc('day', day), date_trunc('day', ts, 'Asia/Kathmandu') FROM events ORDER BY id
date_trunc('week', ts), date_trunc('week', local_ts), date_trunc('week', day), date_trunc('week', ts, 'Asia/Kathmandu') FROM events ORDER BY id
date_trunc('quarter', ts), date_trunc('quarter', local_ts), date_trunc('quarter', day), date_trunc('quarter', ts, 'Asia/Kathmandu') FROM events ORDER BY id
date_trunc('century', ts), date_trunc('century', local_ts), date_trunc('century', day), date_trunc('century', ts, 'Asia/Kathmandu') FROM events ORDER BY id
extract(timezone FROM ts), extract(timezone_hour FROM ts), extract(timezone_minute FROM ts) FROM events ORDER BY id
floor(extract(epoch FROM ts) / 300) * 300, to_timestamp(floor(extract(epoch FROM ts) / 60) * 60) FROM events ORDER BY id
extract(epoch FROM age(local_ts, timestamp '2020-01-31')), age(ts, day) FROM events ORDER BY id
date_bin('7 minutes', ts, '2030-01-01'), date_bin('1 day', local_ts, '2001-01-01 06:00') FROM events ORDER BY id
ts AT TIME ZONE 'CET', local_ts AT TIME ZONE '+05:30', ts AT TIME ZONE interval '-3 hours' FROM events ORDER BY id
make_interval(days => id, mins => 5), make_interval(1, 2, 3, id, 5, 6, 7.5) FROM events ORDER BY id
make_timestamptz(2026, 11, 1, id, 30, 0.5), make_timestamptz(2026, 7, id, 0, 0, 0, 'BST') FROM events ORDER BY id

-- Numbers
round(speed), round(speed::numeric, 3), round(price, 1), round(price, 4)::text, round(price, -1) FROM events ORDER BY id
round(price / 3, 2), trunc(price / 3, 2), round(price, id), ceil(price / 0.1), floor(price / 0.1) FROM events ORDER BY id
width_bucket(speed, 0, 120, 12), width_bucket(price, 1, 2, 10), width_bucket(n, 10, 0, 5) FROM events ORDER BY id
width_bucket(n, ARRAY[0, 3, 7]), div(price, 0.1), mod(price, 0.3), sign(price) FROM events ORDER BY id
pg_size_pretty(n::bigint * 10239) FROM events ORDER BY id

-- Aggregates
avg(price), round(avg(price), 2), avg(n), sum(id) / 2, stddev(price), var_pop(id) FROM events
percentile_cont(0.3) WITHIN GROUP (ORDER BY price), percentile_disc(0.4) WITHIN GROUP (ORDER BY n DESC) FROM events
percentile_cont(ARRAY[0.5, 0.95]) WITHIN GROUP (ORDER BY speed DESC) FROM events
mode() WITHIN GROUP (ORDER BY customer_id DESC), mode() WITHIN GROUP (ORDER BY code) FROM events
corr(id, 1), regr_slope(id, 1), regr_r2(1, id), regr_intercept(id, 1), regr_count(id, n) FROM events
array_agg(DISTINCT customer_id), string_agg(DISTINCT code, ','), string_agg(code, NULL ORDER BY id) FROM events
sum(ts - timestamptz '2026-01-01 00:00+00'), every(is_active) FROM events
json_agg(ts ORDER BY id), jsonb_agg(price ORDER BY id), json_agg(n) FILTER (WHERE false) FROM events
json_object_agg(id, code), json_agg(payload ORDER BY id) FROM events

-- Text
lag(n, 1, 0.5) OVER (ORDER BY id), ntile(4) OVER (ORDER BY id) FROM events ORDER BY id
substr(code, id - 3), substr(code, id - 3, 3), overlay(code PLACING 'xy' FROM id FOR 1) FROM events ORDER BY id
upper(code), initcap(code), reverse(code), lpad(code, 7), rpad(code, 4, ''), octet_length(code) FROM events ORDER BY id
format('%2$s|%1$-8s|%1$8s|%3$L|%%', code, is_active, price), concat(is_active, ts, speed) FROM events ORDER BY id
split_part(code, '', 1), split_part(code, '_', -1), string_to_array(code, NULL), to_hex(n) FROM events ORDER BY id
encode(digest, 'hex'), encode(digest, 'base64'), sha256(digest), md5(digest) FROM events ORDER BY id
substring(code FROM '\d+'), substring(code FROM '(x)?\w'), regexp_match(code, '([a-z]+)(\d)?', 'i') FROM events ORDER BY id
regexp_replace(code, '(\w)(\d)', '\2\&\3', 'g'), regexp_replace(code, '^\s+|\s+$', '', 'g') FROM events ORDER BY id
regexp_split_to_array(code, '\W+'), code ~ '^\w+ ', code ~* 'p0|ABC' FROM events ORDER BY id
substring(code FROM 'a|abc') FROM events ORDER BY id
substring(code FROM 'abc|a') FROM events ORDER BY id
regexp_matches(code, '\d', 'g') FROM events ORDER BY id

-- JSON
payload -> 'gps' ->> 'lat', payload #>> '{tags,1}', payload -> 'tags' -> -1, payload #> ARRAY['gps'] FROM events ORDER BY id
payload::jsonb ? 'gps', payload::jsonb -> 'tags' ? 'a', payload::jsonb ?& ARRAY['level', 'name'] FROM events ORDER BY id
payload::jsonb @> '{"level": 3}', payload::jsonb @> '{"lat": 52.5}', payload::jsonb @> '{"tags": ["b"]}' FROM events ORDER BY id
json_typeof(payload -> 'gps'), json_array_length(payload -> 'tags') FROM events ORDER BY id
json_array_elements_text(payload -> 'tags') FROM events ORDER BY id
jsonb_object_keys(payload::jsonb) FROM events ORDER BY id
json_build_object('ts', ts, 'speed', speed, id, digest), json_build_array(local_ts, day, NULL) FROM events ORDER BY id

-- JSON text that DuckDB would spell differently
'{"a": "x 1", "b": 1.50, "c": -2e3}'::json ->> 'b', '[12345678901234567890123.5]'::json ->> 0
'{"a": {"b": 1}}'::json ->> 'a'
'{"0": 1, "*": 2, "$": 3}'::json ->> key, '[5]'::json ->> key FROM unnest(ARRAY['0', '*', '$']) key
json_array_elements_text('[1.10, null, "a"]')
row_to_json(e) FROM (SELECT id, ts, local_ts, price FROM events ORDER BY id) e

-- Chains of JSON keys
'{"a": {"b": {"c": 1.50}}}'::json->'a'->'b'->>'c', '{"a": {"b": 1.50}}'::jsonb#>'{a}'->>'b'
'{"a": [{"b": 1}]}'::json->'a'->0->>'b', '{"a": 1}'::jsonb->'a'->'b', '{"a": null}'::json->'a'->>'b'
gps->>'lat' FROM (SELECT payload->'gps' AS gps FROM events) AS t
(-1)::int2 >> 25, repeat('a', 70)::name
min(v), max(v) FROM (VALUES (interval '30 days'), ('1 month'), (NULL)) AS t (v)
