-- Zones
ts AT TIME ZONE 'UTC+2' FROM events
ts AT TIME ZONE '+05:30' FROM events
ts AT TIME ZONE 'BST' FROM events
ts AT TIME ZONE 'MSK' FROM events
ts AT TIME ZONE INTERVAL '-08:00' FROM events
local_ts AT TIME ZONE 'America/New_York' FROM events
day AT TIME ZONE 'UTC' FROM events
'2026-07-01 12:00' AT TIME ZONE 'Asia/Tokyo'
timezone('CET', timestamptz '2026-07-01 12:00Z')
timestamptz '2026-07-01 12:00Z' AT TIME ZONE z FROM (VALUES ('CET'), ('UTC+2'), ('BST')) AS t (z)
ts = local_ts, ts > day, local_ts >= day FROM events
coalesce(local_ts, ts), greatest(day, ts) FROM events
CASE WHEN id > 2 THEN ts ELSE day END FROM events
SELECT ts FROM events UNION SELECT local_ts FROM events
id FROM events WHERE ts IN (SELECT local_ts FROM events)
id FROM events WHERE ts BETWEEN day AND day + 1
* FROM (SELECT ts AS v FROM events) a JOIN (SELECT local_ts AS v FROM events) b USING (v)
VALUES (timestamptz '2026-07-01 12:00Z'), ('2026-07-01 12:00'), (date '2026-07-01')
ARRAY[ts, local_ts] FROM events
ts - local_ts FROM events
lag(ts, 1, '2026-01-01') OVER (ORDER BY id) FROM events
to_json(ts), to_json(local_ts) FROM events
make_timestamptz(2026, 3, 8, 2, 30, 0)
timestamptz '1850-01-01 00:00Z'::text
timestamp '1500-01-01'::timestamptz
timestamptz '2100-07-01 00:00Z'::timestamp

-- Arithmetic
date '2026-01-31' + interval '1 month'
date '2026-03-01' - 1
(date '2026-03-01' - date '2026-01-01') / 7
date '2026-03-01' + time '08:00'
date '2026-03-01' - '2026-01-01'
ts + '1 day' FROM events
ts - '2026-01-01' FROM events
ts + interval '24 hours' FROM events
timestamp '2026-01-01' - timestamp '2026-03-01 12:00'
time '23:00' + interval '2 hours'
time '08:00' - time '09:30'
interval '1 month' / 7
interval '1 day' * 1.5
interval '1 month' * 0.5
interval '1 hour' / 0
-interval '1 day -1 hour'
interval '1 month' = interval '30 days'
interval '1 day -1 hour' < interval '23:30'
interval '1 year' > interval '364 days'
justify_hours(interval '50 hours')
justify_days(interval '35 days')
justify_interval(interval '1 month -1 hour')
age(timestamp '2026-03-01', timestamp '2024-01-31 12:00')
age(date '2024-01-31', date '2026-03-01')
age(ts, '2026-01-01') FROM events
(date '2026-01-01', date '2026-02-01') OVERLAPS (date '2026-02-01', date '2026-03-01')
sum(ts - local_ts), avg(local_ts - day) FROM events

-- Literals and casts
interval '1' day
interval '90' minute
interval '1.5' hour
interval '1-2' year to month
interval '1 day 02:03:04' hour
interval '1:30' minute to second
'1.2345 seconds'::interval(2)
interval '14 months'::text
interval '-1 day 2 hours'::text
interval '100 hours'::time
time '24:00'
time '08:15:30.6'::time(0)
timetz '08:15+02'
local_ts::timestamp(0), local_ts::timestamp(2), ts::timestamptz(3) FROM events
timestamp(0) '2026-03-01 08:00:00.6'
timestamp with time zone '2026-03-01 08:00'
timestamp without time zone '2026-03-01 08:00+02'
date '0044-03-15 BC'::text
ARRAY[timestamp '1500-01-01', 'infinity']
ARRAY[timestamptz '0044-03-15 12:00Z BC', '-infinity']
'today'::date = current_date
'now'::timestamptz <= now()
isfinite(date 'infinity')
localtimestamp = now()::timestamp
current_timestamp::date = current_date
current_timestamp(0) = date_trunc('second', current_timestamp(0))

-- Fields
extract(milliseconds FROM ts), extract(microseconds FROM ts) FROM events
extract(timezone FROM ts), extract(timezone_hour FROM ts) FROM events
extract(isoyear FROM day), extract(isodow FROM day) FROM events
extract(minute FROM ts) / 15, extract(hour FROM ts)::int / 6 FROM events
extract(epoch FROM day), extract('epoch' FROM ts)::text FROM events
extract(epoch FROM interval '1 year 1 month')
extract(day FROM interval '50 hours')
extract(hour FROM interval '50 hours')
extract(second FROM interval '-90.5 seconds')
extract(quarter FROM interval '7 months')
extract(century FROM date '2000-12-31')
extract(year FROM date '0001-01-01 BC')
extract(hour FROM date '2026-03-01')
extract(epoch FROM timestamp 'infinity')
date_trunc('century', timestamp '2026-03-01')
date_trunc('millennium', timestamp '2000-03-01')
date_trunc('hour', interval '1 day 02:30')
date_trunc('HOUR', ts) FROM events
date_bin('7 days', timestamp '1999-01-01', timestamp '2026-01-01')
date_bin('1 month', local_ts, '2000-01-01') FROM events
make_date(-44, 3, 15)
make_time(8, 15, 30.5)
make_timestamp(2026, 2, 30, 0, 0, 0)
make_interval(1, 2, 3, 4, 5, 6, 7.5)
to_timestamp(-0.5)
to_timestamp(1772345730.1234565)

-- Formats
to_char(ts, 'Day, FMDDth Month YYYY HH12:MI:SS.MS AM TZ') FROM events
to_char(day, 'YYYY-"Q"Q WW W D DDD J') FROM events
to_char(interval '36 hours 5 minutes', 'HH24:MI')
to_char(-0.5, '9.99')
to_char(1234.5, '99')
to_char(12, '000')
to_char(0, 'FM9.99')
to_char(14, 'RN')
to_char(0.256 * 100, 'FM990.0%')
to_date('2026-02-30', 'YYYY-MM-DD')
to_date('69', 'YY')
to_date('1 march 2026', 'DD Month YYYY')
to_timestamp('2026-03-01 08:15:30.5', 'YYYY-MM-DD HH24:MI:SS.MS')
to_timestamp('2026-03-01 12:15', 'YYYY-MM-DD HH:MI')
to_number('1,234.50', '9,999.99')
to_timestamp(id / 0.7), to_timestamp(1772345730 + speed / 7) FROM events
timestamp '2026-03-08' - interval '7000 years'
date_trunc('month', ts) + interval '1 month -1 second', ts - interval '1 month 12 hours' FROM events
ts + interval '1 month -1 day', ts - interval '1 month 1 day', ts + interval '-1 month 2 days -3 hours' FROM events
ts + i, ts - i, i + ts FROM events, (VALUES (interval '1 month -7 hours'), ('-1 year 3 days'), ('1 hour'), ('0'), ('1 month 1 day')) v (i)
timestamptz '2026-02-08 02:30' + interval '1 month 1 day', timestamptz '2026-02-08 02:30' + i FROM (SELECT interval '1 month 1 day' i) s
(timestamptz '2026-03-01', interval '1 month -1 second') OVERLAPS (timestamptz '2026-03-30', interval '1 hour')
ts - age(ts, '2025-01-31 12:00') FROM events
g FROM generate_series(timestamptz '2026-03-01 06:00', '2025-12-15', '-1 month -12 hours') g
(local_ts - timestamp '2020-01-01') / 60 / 60 / id FROM events
extract(epoch FROM avg(local_ts - timestamp '2020-01-01') / 60 / 60), to_char(avg(ts - '2020-01-01') / 60, 'HH24:MI:SS') FROM events
generate_series(timestamptz '2026-10-31 01:30', '2026-11-01 01:45-04', '1 day')
generate_series(timestamptz '2026-11-01 01:30-04', '2026-11-03', '1 day')
generate_series(timestamptz '2026-11-03 01:30', '2026-11-01 01:45-04', '-1 day')
