-- The tables that written cases read.
CREATE TABLE events (id integer PRIMARY KEY, customer_id bigint, ts timestamptz, local_ts timestamp,
  day date, n integer, speed float8, ratio real, price numeric(12,2), code text, is_active boolean,
  payload json, digest bytea)
INSERT INTO events VALUES
  (1, 7, '2026-03-01 06:15:30.5+00', '2026-03-01 06:15:30.5', '2026-03-01', 7, 52.123456, 0.1, 1.10,
    'P0420', true, '{"gps": {"lat": 52.5}, "tags": ["a", "b"], "level": 3}', decode('deadbeef', 'hex')),
  (2, 7, '2026-03-08 06:59:59+00', '2026-03-08 02:30:00', '2026-03-08', -7, 2.5, 1.5, 1.20,
    'a_c', false, '{"level": 10, "name": "x"}', decode('', 'hex')),
  (3, 8, '2026-03-08 07:00:00+00', '2026-11-01 01:30:00', '2026-01-31', 0, 0, 16777216, 19.99,
    'abc', true, '{"gps": null, "tags": []}', decode('00', 'hex')),
  (4, 8, '2026-11-01 05:30:00+00', '2025-12-31 23:59:59.999999', '2024-02-29', 2147483647, -3.5, -2.5, -0.05,
    '50%', NULL, '{}', NULL),
  (5, 9, '2025-12-31 23:59:59.999999+00', '2021-01-03 00:00:00', '2021-01-03', 3, 120, 3, 1000000.00,
    'Straße 12', false, '{"level": 3}', decode('61', 'hex')),
  (6, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
CREATE TABLE customers (customer_id bigint PRIMARY KEY, name text, zone text)
INSERT INTO customers VALUES (7, 'Acme', 'Europe/Berlin'), (8, 'beta', 'America/New_York'), (10, NULL, 'UTC')
