-- location-of-two
SELECT name, driver, latitude, longitude FROM trucks CROSS JOIN LATERAL (
  SELECT latitude, longitude FROM readings WHERE readings.truck_id = trucks.truck_id ORDER BY event_time DESC LIMIT 1)
WHERE name IN ('truck_33', 'truck_640') ORDER BY 1;

-- location-lateral
SELECT trucks.truck_id, driver, latitude, longitude FROM trucks CROSS JOIN LATERAL (
  SELECT latitude, longitude FROM readings WHERE readings.truck_id = trucks.truck_id ORDER BY event_time DESC LIMIT 1)
WHERE fleet = 'East' ORDER BY 1;

-- location-arg-max
SELECT name, driver, arg_max(latitude, event_time), arg_max(longitude, event_time)
FROM trucks JOIN readings USING (truck_id) WHERE fleet = 'East' GROUP BY 1, 2 ORDER BY 1, 2;

-- location-row-number
SELECT truck_id, latitude, longitude
FROM (SELECT *, row_number() OVER (PARTITION BY truck_id ORDER BY event_time DESC) AS age FROM readings)
WHERE age = 1 ORDER BY 1;

-- location-distinct-on
SELECT DISTINCT ON (truck_id) truck_id, event_time, latitude, longitude FROM readings ORDER BY 1, 2 DESC;

-- low-fuel
SELECT name, driver, arg_max(fuel_state, event_time) AS fuel FROM trucks JOIN diagnostics USING (truck_id)
WHERE fleet = 'East' GROUP BY 1, 2 HAVING fuel < 0.1 ORDER BY 1, 2;

-- high-load
SELECT name, driver, arg_max(current_load / load_capacity, event_time) AS utilization
FROM trucks JOIN diagnostics USING (truck_id)
WHERE fleet = 'East' GROUP BY 1, 2 HAVING utilization > 0.9 ORDER BY 1, 2;

-- stationary
SELECT name, driver FROM trucks JOIN readings USING (truck_id)
WHERE fleet = 'North' AND event_time BETWEEN '2026-01-02 08:00:00' AND '2026-01-02 08:09:59'
GROUP BY 1, 2 HAVING avg(velocity) < 1 ORDER BY 1, 2;

-- no-break
SELECT name, driver, count(*) FROM trucks JOIN (
  SELECT truck_id FROM readings WHERE event_time BETWEEN '2026-01-02 08:00:00' AND '2026-01-02 11:59:59'
  GROUP BY truck_id, time_bucket(INTERVAL 10 MINUTE, event_time) HAVING avg(velocity) > 1) USING (truck_id)
WHERE fleet = 'North' GROUP BY 1, 2 HAVING count(*) > 22 ORDER BY 1, 2;

-- long-day
SELECT name, driver, count(*) FROM trucks JOIN (
  SELECT truck_id FROM readings WHERE event_time BETWEEN '2026-01-02 00:00:00' AND '2026-01-02 23:59:59'
  GROUP BY truck_id, time_bucket(INTERVAL 10 MINUTE, event_time) HAVING avg(velocity) > 1) USING (truck_id)
WHERE fleet = 'North' GROUP BY 1, 2 HAVING count(*) > 60 ORDER BY 1, 2;

-- fuel-against-nominal
SELECT fleet, avg(fuel_consumption) / avg(nominal_fuel_consumption)
FROM trucks JOIN readings USING (truck_id) WHERE velocity > 1 GROUP BY 1 ORDER BY 1;

-- hours-per-day
SELECT truck_id, fleet, driver, avg(period_count) / 6 FROM trucks JOIN (
  SELECT truck_id, count(*) AS period_count FROM (
    SELECT truck_id, time_bucket(INTERVAL 10 MINUTE, event_time) AS period FROM readings GROUP BY 1, 2 HAVING avg(velocity) > 1)
  GROUP BY truck_id, period::DATE) USING (truck_id)
GROUP BY 1, 2, 3 ORDER BY 1;

-- trip-length
WITH periods AS (
  SELECT truck_id, time_bucket(INTERVAL 10 MINUTE, event_time) AS period, avg(velocity) > 5 AS is_moving,
    lag(avg(velocity) > 5) OVER (PARTITION BY truck_id ORDER BY period) AS was_moving
  FROM readings GROUP BY 1, 2),
trips AS (
  SELECT *, epoch(lead(period) OVER (PARTITION BY truck_id ORDER BY period)) - epoch(period) AS trip_seconds
  FROM periods WHERE is_moving <> was_moving)
SELECT name, period::DATE, avg(trip_seconds) FROM trucks JOIN trips USING (truck_id) WHERE is_moving GROUP BY 1, 2 ORDER BY 1, 2;

-- utilization
WITH loads AS (SELECT truck_id, avg(current_load) AS mean_load FROM diagnostics GROUP BY 1)
SELECT fleet, model, avg(mean_load / load_capacity) FROM trucks JOIN loads USING (truck_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- activity
SELECT period::DATE, fleet, model, count(*) FROM trucks JOIN (
  SELECT truck_id, time_bucket(INTERVAL 10 MINUTE, event_time) AS period, avg(status) AS mean_status
  FROM diagnostics GROUP BY 1, 2) USING (truck_id)
WHERE mean_status >= 1 GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- breakdowns
WITH periods AS (
  SELECT truck_id, time_bucket(INTERVAL 10 MINUTE, event_time) AS period, 2 * count_if(status = 0) >= count(*) AS is_down
  FROM diagnostics GROUP BY 1, 2)
SELECT model, count(*) FROM trucks JOIN (
  SELECT *, lag(is_down) OVER (PARTITION BY truck_id ORDER BY period) AS was_down FROM periods) USING (truck_id)
WHERE is_down AND NOT was_down GROUP BY 1 ORDER BY 1;

-- daily-totals
SELECT event_time::DATE, fleet, count(*), sum(velocity), avg(fuel_consumption)
FROM trucks JOIN readings USING (truck_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- speed-percentile
SELECT truck_id, quantile_cont(velocity, 0.9) FROM readings GROUP BY 1 ORDER BY 1;

-- hard-braking
SELECT truck_id, count(*) FROM (
  SELECT truck_id, velocity - lag(velocity) OVER (PARTITION BY truck_id ORDER BY event_time) AS change
  FROM readings WHERE event_time < '2026-01-02')
WHERE change < -70 GROUP BY 1 ORDER BY 1;

-- fuel-by-load
SELECT round(current_load / 500), avg(fuel_consumption) FROM diagnostics JOIN readings USING (truck_id, event_time)
WHERE event_time < '2026-01-02' AND velocity > 1 GROUP BY 1 ORDER BY 1;

-- usual-load
SELECT truck_id, mode(current_load ORDER BY event_time) FROM diagnostics WHERE status = 3 GROUP BY 1 ORDER BY 1;

-- export
SELECT truck_id, time_bucket(INTERVAL 10 MINUTE, event_time), count(*), max(elevation), min(velocity), max(velocity)
FROM readings WHERE event_time < '2026-01-04' GROUP BY 1, 2 ORDER BY 1, 2;
