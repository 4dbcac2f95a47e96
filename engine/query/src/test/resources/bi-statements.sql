SELECT date_trunc('hour', "public"."created_at") AS "created_at", count(DISTINCT "public"."user_id") AS "count" FROM visits "public" WHERE "public"."created_at" >= CAST((now() + INTERVAL '-30 day') AS date) AND "public"."created_at" < CAST(now() AS date) GROUP BY date_trunc('hour', "public"."created_at") ORDER BY 1
SELECT (date_trunc('week', created_at + INTERVAL '1 day') + INTERVAL '-1 day') AS week, count(*) FROM visits GROUP BY 1 ORDER BY 1
/* fallback */ SELECT country, approx_quantile(latency_ms, 0.95) IS NOT NULL FROM visits GROUP BY 1 ORDER BY 1
SELECT country, percentile_cont(0.95) WITHIN GROUP (ORDER BY latency_ms), percentile_disc(0.5) WITHIN GROUP (ORDER BY latency_ms) FROM visits GROUP BY 1 ORDER BY 1
/* fallback */ SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY latency_ms DESC) FROM visits
/* fallback */ SELECT plan, median(created_at) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
/* fallback */ SELECT plan, avg(created_at - signed_up_at) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
SELECT plan, max(created_at - signed_up_at), round(avg(extract(epoch FROM created_at - signed_up_at)) / 3600, 1) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
SELECT date_diff('week', signed_up_at, created_at) AS week_number, count(DISTINCT user_id) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
SELECT date_trunc('month', signed_up_at) AS cohort, date_diff('month', signed_up_at, created_at) AS n, count(DISTINCT user_id) FROM visits JOIN users USING (user_id) GROUP BY ALL ORDER BY ALL
SELECT extract(day FROM created_at - signed_up_at) AS days, count(*) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
SELECT date_part('hour', created_at - signed_up_at) AS hours, count(*) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
SELECT date_diff('year', born_on, current_date) // 10 AS decade, count(*) FROM users GROUP BY 1 ORDER BY 1
/* fallback */ SELECT date_part('year', age(DATE '2027-01-01', born_on)) AS years, count(*) FROM users GROUP BY 1 ORDER BY 1
SELECT last_day(created_at::date) AS month_end, sum(revenue) FROM visits GROUP BY 1 ORDER BY 1
SELECT yearweek(created_at), count(*) FROM visits GROUP BY 1 ORDER BY 1
SELECT strftime(created_at, '%Y-W%W'), strftime(created_at, '%-d %b'), count(*) FROM visits GROUP BY ALL ORDER BY ALL
/* fallback */ SELECT count(*) FROM visits WHERE created_at::timestamp::time BETWEEN '09:00' AND '17:00'
SELECT to_timestamp(floor(extract(epoch FROM created_at) / 300) * 300) AS t, max(latency_ms) FROM visits GROUP BY 1 ORDER BY 1 LIMIT 100
SELECT (epoch_ms(created_at) // 3600000) * 3600000 AS t, count(*) FROM visits WHERE created_at BETWEEN '2026-12-20T00:00:00.000Z' AND '2027-01-01T00:00:00.000Z' GROUP BY 1 ORDER BY 1
SELECT count(*) FROM visits WHERE created_at >= strptime('2026-12-20 00:00:00', '%Y-%m-%d %H:%M:%S')
SELECT count(*) FROM visits WHERE created_at >= '2026-12-20 00:00:00.000+00:00' AND created_at < TIMESTAMPTZ '2027-01-01 00:00:00 UTC'
SELECT count(*) FROM visits WHERE created_at > now() - INTERVAL '24h' OR created_at < now() - INTERVAL '15 mins'
SELECT floor(log10(latency_ms)) AS magnitude, count(*) FROM visits GROUP BY 1 ORDER BY 1
SELECT pow(2, floor(log2(latency_ms))) AS bucket, count(*) FROM visits GROUP BY 1 ORDER BY 1
SELECT round(exp(avg(ln(latency_ms))), 3) FROM visits
SELECT floor((latency_ms - 0.0) / 12.5) * 12.5 + 0.0 AS bin, count(*) FROM visits GROUP BY 1 ORDER BY 1
SELECT md5(email) AS visitor, count(*) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
/* fallback */ SELECT count(DISTINCT (user_id, created_at::date)) FROM visits
SELECT count(*) FROM visits WHERE (country, is_mobile) IN (('DE', true), ('US', false))
SELECT visit_id FROM visits WHERE (created_at, visit_id) < (TIMESTAMPTZ '2027-01-01', 500) ORDER BY created_at DESC, visit_id DESC LIMIT 20
SELECT count(*) FROM visits WHERE country = ANY (ARRAY['DE', 'US'])
SELECT count(*) FROM visits WHERE country IN ['DE', 'US'] OR list_contains([1, 2], user_id)
SELECT count(*) FROM visits WHERE lower(path) LIKE '%' || lower('Docs') || '%' AND path !~ '.*admin.*' AND path SIMILAR TO '/d.*'
SELECT regexp_extract(path, '^/([^/]+)', 1) AS section, count(*) FROM visits GROUP BY 1 ORDER BY 1
SELECT substring(email FROM position('@' IN email) + 1) AS domain, reverse(left(email, 2)), repeat('*', 3), count(*) FROM users GROUP BY ALL ORDER BY ALL
SELECT properties ->> 'source' AS source, sum((properties ->> 'items')::integer), sum((properties -> 'items')::integer) FROM visits GROUP BY 1 ORDER BY 1
/* fallback */ SELECT count(*) FROM visits WHERE json_exists(properties, '$.source') AND json_valid(properties)
SELECT country, round(100.0 * count(*) / sum(count(*)) OVER (), 1) AS percent FROM visits GROUP BY 1 ORDER BY 1
SELECT country, sum(revenue) / nullif(count(DISTINCT user_id), 0), avg(is_mobile::int), sum(CASE WHEN is_mobile THEN 1 END)::float / count(*) FROM visits GROUP BY 1 ORDER BY 1
SELECT country, plan, grouping(country, plan), sum(revenue) FROM visits LEFT JOIN users USING (user_id) GROUP BY ROLLUP (country, plan) ORDER BY ALL
SELECT day::date, count(visit_id) FROM generate_series(current_date - 14, current_date, INTERVAL 1 DAY) days(day) LEFT JOIN visits ON created_at::date = day::date GROUP BY 1 ORDER BY 1
WITH gaps AS (SELECT user_id, created_at, CASE WHEN created_at - lag(created_at) OVER w > INTERVAL '30 minutes' THEN 1 ELSE 0 END AS is_new FROM visits WINDOW w AS (PARTITION BY user_id ORDER BY created_at)) SELECT user_id, max(n) FROM (SELECT user_id, sum(is_new) OVER (PARTITION BY user_id ORDER BY created_at) AS n FROM gaps) GROUP BY 1 ORDER BY 1
SELECT DISTINCT ON (user_id) user_id, path FROM visits ORDER BY user_id, created_at DESC
SELECT email, (SELECT max(created_at) FROM visits v WHERE v.user_id = u.user_id) FROM users u ORDER BY 1
SELECT email, path FROM users u, LATERAL (SELECT path FROM visits v WHERE v.user_id = u.user_id ORDER BY created_at DESC LIMIT 1) ORDER BY 1
SELECT count(*) FROM users u WHERE EXISTS (SELECT 1 FROM visits v WHERE v.user_id = u.user_id AND v.created_at < u.signed_up_at + INTERVAL 60 DAY)
SELECT count(*) FROM visits a WHERE NOT EXISTS (SELECT 1 FROM visits b WHERE b.user_id = a.user_id AND b.created_at > a.created_at)
SELECT count(*) FROM visits WHERE latency_ms > ALL (SELECT latency_ms FROM visits WHERE user_id = 3)
SELECT count(*) FROM visits WHERE latency_ms > (SELECT avg(latency_ms) + stddev(latency_ms) FROM visits)
SELECT plan, string_agg(DISTINCT country, ', ' ORDER BY country) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
/* fallback */ SELECT plan, array_agg(DISTINCT country ORDER BY country) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
/* fallback */ SELECT user_id, (array_agg(path ORDER BY created_at))[1] AS landing_page FROM visits GROUP BY 1 ORDER BY 1
/* fallback */ SELECT mode(country), mode() WITHIN GROUP (ORDER BY is_mobile) FROM visits
SELECT approx_count_distinct(user_id), approx_count_distinct(path), approx_count_distinct(session_id), count(DISTINCT session_id) FROM visits
SELECT count(*) FROM visits WHERE session_id IN ('00000000-0000-0000-0000-000000000001', '00000000-0000-0000-0000-000000000002')
FROM (SELECT country, is_mobile, revenue FROM visits) PIVOT (sum(revenue) FOR country IN ('DE', 'US')) ORDER BY 1
SELECT created_at - signed_up_at > INTERVAL 1 DAY AS is_late, date_trunc('day', created_at) - date_trunc('day', signed_up_at) AS elapsed, count(*) FROM visits JOIN users USING (user_id) GROUP BY ALL ORDER BY ALL
SELECT d, round(avg(n) OVER (ORDER BY d RANGE BETWEEN INTERVAL 6 DAYS PRECEDING AND CURRENT ROW), 2) FROM (SELECT created_at::date AS d, count(*) AS n FROM visits GROUP BY 1) ORDER BY 1
SELECT country FROM visits WHERE is_mobile UNION SELECT plan FROM users ORDER BY 1
/* fallback */ SELECT format('{} ({})', country, count(*)), printf('%s: %d', country, count(*)) FROM visits GROUP BY country ORDER BY 1
SELECT CAST(year(created_at) AS varchar) || '-Q' || quarter(created_at), make_date(year(created_at), month(created_at), 1), sum(revenue)::varchar FROM visits GROUP BY ALL ORDER BY ALL
SELECT * FROM visits WHERE 1 <> 1 LIMIT 0
SELECT visit_id, NULL AS note, true AS flag, count(*) OVER () AS total FROM visits ORDER BY visit_id OFFSET 20 ROWS FETCH NEXT 10 ROWS ONLY
/* fallback */ SELECT country, round(sum(latency_ms), -2), trunc(sum(revenue), 1), power(max(latency_ms), 0.5) > 3 FROM visits GROUP BY 1 ORDER BY 1
SELECT date_trunc('day', created_at) - date_trunc('day', signed_up_at) AS elapsed, count(*) FROM visits JOIN users USING (user_id) GROUP BY 1 ORDER BY 1
