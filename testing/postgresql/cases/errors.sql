-- Each case ends in an error, which must have PostgreSQL's SQLSTATE.
1 / 0
1.0 / 0
speed / 0 FROM events
id % n FROM events
n + 1 FROM events
n::smallint FROM events
price::numeric(4,2) FROM events
'1.6'::integer
'2147483648'::integer
code::integer FROM events
'2026-02-30'::date
'soon'::timestamp
'maybe'::boolean
sqrt(-1)
ln(0)
(SELECT id FROM events)
code, count(*) FROM events
id FROM events WHERE count(*) > 1
customer_id FROM events, customers
missing_column FROM events
missing_function(1)
* FROM missing_table
1 +
CREATE TABLE scratch (a integer, a integer)
CREATE TABLE missing_schema.scratch (a integer)
CREATE TABLE events (a integer)
CREATE SCHEMA differential
INSERT INTO events (id) VALUES (1)
INSERT INTO events (id) VALUES (NULL)
INSERT INTO events (id, missing_column) VALUES (1, 1)
BEGIN ;; DELETE FROM events WHERE id = $1 <<< 1.6
BEGIN ;; DELETE FROM events WHERE id = '1.6'
BEGIN ;; DELETE FROM events WHERE id IN ($1, 3) <<< 1.6
BEGIN ;; UPDATE events SET n = $1 <<< 1.6
BEGIN ;; UPDATE events SET speed = speed / 0
BEGIN ;; COPY events (id) FROM STDIN <<< 10.0
BEGIN ;; COPY events (id, n) FROM STDIN <<< 10
rank() OVER (ORDER BY 1 / speed) FROM events
count(*) OVER (PARTITION BY speed * 1e308) FROM events
rank() OVER (ORDER BY code::int) FROM events
-- A correlated subquery keeps the range checks of floats.
(SELECT max(p.id::float8 * 1e308) FROM events p WHERE p.n = e.n) FROM events e
(SELECT max(p.id::float8 * 1e-300 * 1e-300) FROM events p WHERE p.n = e.n) FROM events e
