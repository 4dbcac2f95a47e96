-- noise
CREATE MACRO noise(truck, period, purpose) AS (hash(concat(purpose, ' ', truck, ' ', period)) >> 11) / 2 ** 53;

-- reports
CREATE MACRO reports(file_index) AS TABLE
SELECT truck::INTEGER AS truck_id, tick, TIMESTAMP '2026-01-01' + tick * INTERVAL 10 SECOND AS event_time,
  noise(truck, tick // 60, 'rest') > 0.65 * noise(truck, 0, 'habit') AS is_moving
FROM range(1000) a(truck), range(2160 * file_index, 2160 * (file_index + 1)) b(tick)
WHERE noise(truck, tick // 30, 'outage') > 0.02;

-- trucks
SELECT truck::INTEGER AS truck_id, if(truck % 100 < 99, 'truck_' || truck, NULL) AS name,
  ['North', 'East', 'South', 'West'][ceil(4 * noise(truck, 0, 'fleet'))::INTEGER] AS fleet,
  'driver_' || truck * 7 % 300 AS driver, 'model_' || truck % 3 AS model,
  1500e0 * (1 + truck % 3) AS load_capacity, 12e0 + 3 * (truck % 3) AS nominal_fuel_consumption
FROM range(1000) a(truck);

-- readings
SELECT event_time, truck_id,
  round(31 + truck_id / 60 + cos(tick / 800), 5) AS latitude,
  round(-118 + 40 * noise(truck_id, 0, 'depot') + sin(tick / 800), 5) AS longitude,
  round(700 + 400 * cos(truck_id + tick / 250)) AS elevation,
  if(noise(truck_id, tick, 'sensor') > 0.005, is_moving::INTEGER * round(100 - 80 * noise(truck_id, tick, 'speed')), NULL) AS velocity,
  is_moving::INTEGER * round(28 - 20 * noise(truck_id, tick, 'fuel'), 1) AS fuel_consumption
FROM reports($file_index) ORDER BY truck_id, tick;

-- diagnostics
SELECT event_time, truck_id, round((3000 - (tick + 41 * truck_id) % 3000) / 3000, 3) AS fuel_state,
  round(1500 * (1 + truck_id % 3) * noise(truck_id, tick // 720, 'load')) AS current_load,
  if(noise(truck_id, tick // 60, 'breakdown') > 0.03, ceil(5 * noise(truck_id, tick, 'status')), 0)::INTEGER AS status
FROM reports($file_index) ORDER BY truck_id, tick;
