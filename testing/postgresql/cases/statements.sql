-- Column types
CREATE TABLE scratch (v numeric) ;; INSERT INTO scratch VALUES (0.0004), (123456789012345678.5) ;; TABLE scratch
CREATE TABLE scratch (v numeric) ;; INSERT INTO scratch VALUES (1e-25) ;; TABLE scratch
CREATE TABLE scratch (v numeric) ;; COPY scratch FROM STDIN <<< 1e-25 ;; TABLE scratch
CREATE TABLE scratch (v numeric(5)) ;; INSERT INTO scratch VALUES (2.5), (-2.5), (2.5::float8) ;; TABLE scratch
CREATE TABLE scratch (a float, b float(24), c float(25)) ;; INSERT INTO scratch SELECT speed, speed, speed FROM events ;; TABLE scratch
CREATE TABLE scratch (v varchar(3)) ;; INSERT INTO scratch VALUES ('abcd')
CREATE TABLE scratch (v char(3)) ;; INSERT INTO scratch VALUES ('a') ;; SELECT v, v = 'a ' FROM scratch
CREATE TABLE scratch (v timestamp(0)) ;; INSERT INTO scratch VALUES ('2026-03-01 08:00:00.6') ;; TABLE scratch
CREATE TABLE scratch (v jsonb) ;; INSERT INTO scratch VALUES ('{"a":1}'), ('{"a": 1}') ;; SELECT count(DISTINCT v) FROM scratch
CREATE TABLE scratch (Id integer, "Name" text) ;; SELECT * FROM scratch
CREATE TABLE scratch (a integer) ;; ALTER TABLE scratch ADD COLUMN B float ;; INSERT INTO scratch VALUES (1, 52.520008123) ;; TABLE scratch
CREATE TABLE scratch AS SELECT n / 2 AS half, price / 3 AS third, ts::date FROM events ;; SELECT half, round(third, 9), ts FROM scratch
CREATE TABLE scratch AS SELECT count(*), sum(id) FROM events ;; SELECT sum / count FROM scratch
CREATE TABLE scratch AS SELECT sum(customer_id) AS total FROM events ;; SELECT total / 2 FROM scratch

-- Assignment
CREATE TABLE scratch (v bytea) ;; INSERT INTO scratch VALUES ('\xdeadbeef'), (CAST('\x00ff' AS bytea)), ('a\\b\001') ;; TABLE scratch
CREATE TABLE scratch (v bytea) ;; INSERT INTO scratch SELECT '\xdeadbeef' ;; TABLE scratch
CREATE TABLE scratch (v bytea) ;; INSERT INTO scratch VALUES (E'\\xdeadbeef'), ($$\x0102$$) ;; TABLE scratch
CREATE TABLE scratch (v integer) ;; INSERT INTO scratch VALUES (2.5), (3.5), (2.5::float8), (7 / 2) ;; TABLE scratch
CREATE TABLE scratch (v bigint) ;; INSERT INTO scratch VALUES (9007199254740993), (1::float8) ;; TABLE scratch
CREATE TABLE scratch (v numeric(38,10)) ;; INSERT INTO scratch VALUES (1234567890123456789.12345678900000000000000) ;; TABLE scratch
CREATE TABLE scratch (v numeric(38,10)) ;; INSERT INTO scratch VALUES (1234567890123456789e-1), (0.1::float8) ;; TABLE scratch
CREATE TABLE scratch (v numeric(6,2)) ;; INSERT INTO scratch VALUES (1.005::float8), (2.01 / 2) ;; TABLE scratch
CREATE TABLE scratch (v text) ;; INSERT INTO scratch VALUES (1.50), (true), (2::float8), (interval '1 month') ;; TABLE scratch
CREATE TABLE scratch (a text, b date, c timestamp, d timestamptz) ;; INSERT INTO scratch SELECT ts, ts, ts, local_ts FROM events ;; TABLE scratch
CREATE TABLE scratch (v timestamptz) ;; INSERT INTO scratch SELECT * FROM (SELECT day FROM events) AS days ;; TABLE scratch
CREATE TABLE scratch (v timestamptz) ;; INSERT INTO scratch SELECT day FROM events UNION SELECT local_ts FROM events ;; TABLE scratch
CREATE TABLE scratch (v timestamp) ;; INSERT INTO scratch VALUES ('2026-03-01 08:00+02'), (timestamptz '2026-03-01 08:00+02') ;; TABLE scratch

-- UPDATE, DELETE, ON CONFLICT and MERGE
BEGIN ;; UPDATE events SET n = n / 2 ;; SELECT id, n FROM events
BEGIN ;; UPDATE events SET n = speed, price = speed, code = speed ;; SELECT n, price, code FROM events
BEGIN ;; UPDATE events SET ts = local_ts, local_ts = ts, day = ts ;; SELECT ts, local_ts, day FROM events
BEGIN ;; UPDATE events SET (ts, digest) = ('2026-07-01 12:00', '\x0102') WHERE id = 1 ;; SELECT ts, digest FROM events
BEGIN ;; UPDATE events SET ts = $1, digest = $2 WHERE id = $3 <<< 07/01/26 12:00 <<< \x0102 <<< 1 ;; SELECT ts, digest FROM events
BEGIN ;; UPDATE events e SET n = c.customer_id / 2 FROM customers c WHERE c.customer_id = e.customer_id ;; SELECT id, n FROM events
BEGIN ;; DELETE FROM events USING customers c WHERE c.customer_id / 2 = id ;; SELECT id FROM events
BEGIN ;; INSERT INTO events (id, n) VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET n = (events.n + excluded.n) / 3, ts = '2026-07-01' ;; SELECT n, ts FROM events
BEGIN ;; MERGE INTO events e USING customers c ON e.id = c.customer_id - 3 WHEN MATCHED THEN UPDATE SET n = c.customer_id / 2
  WHEN NOT MATCHED THEN INSERT (id, ts) VALUES (c.customer_id * 3 / 4, '2026-07-01') ;; SELECT id, n, ts FROM events
CREATE TABLE scratch AS SELECT id, code FROM events ;; DELETE FROM scratch WHERE code LIKE 'a\_c' ;; TABLE scratch
CREATE TABLE scratch AS SELECT id FROM events ;; DELETE FROM scratch WHERE id / 2 = 1 ;; TABLE scratch
CREATE TABLE scratch AS SELECT id FROM events ;; DELETE FROM scratch WHERE id = 1.6 ;; TABLE scratch
CREATE TABLE scratch AS SELECT ts FROM events ;; DELETE FROM scratch WHERE ts < '2026-03-08 03:00' ;; TABLE scratch
CREATE TABLE scratch AS SELECT ts FROM events ;; DELETE FROM scratch WHERE ts::date = '2026-01-01' ;; TABLE scratch
CREATE TABLE scratch AS SELECT ratio FROM events ;; DELETE FROM scratch WHERE ratio = 0.1 ;; TABLE scratch

-- Views
CREATE VIEW scratch AS SELECT id / 2 AS half, code LIKE 'a\_c' AS is_match FROM events ;; TABLE scratch
CREATE VIEW scratch AS SELECT count(*), max(n), avg(price) FROM events ;; TABLE scratch
CREATE VIEW scratch AS SELECT n FROM events ORDER BY n DESC LIMIT 2 ;; TABLE scratch
CREATE VIEW scratch (A, b) AS SELECT sum(id), sum(customer_id) FROM events ;; SELECT *, a / 2, b / 2 FROM scratch
CREATE VIEW scratch AS SELECT id FROM events WHERE ts >= '2026-03-08 03:00' ;; TABLE scratch
CREATE VIEW scratch AS SELECT date_trunc('day', ts), to_char(ts, 'HH24') FROM events ;; TABLE scratch
CREATE VIEW scratch AS SELECT id / 2.0 AS half FROM events ;; SELECT round(half), half::integer FROM scratch
BEGIN ;; CREATE VIEW scratch AS SELECT timestamptz '2026-07-01 12:00' AS v ;; SET LOCAL TIME ZONE 'Asia/Tokyo' ;; TABLE scratch

-- COPY
BEGIN ;; COPY events (id, ts, local_ts, day) FROM STDIN (FORMAT csv) <<< 10,2026-03-01 08:00,2026-03-01 08:00:00+02,01-02-26 ;; SELECT ts, local_ts, day FROM events
BEGIN ;; COPY events (id, code) FROM STDIN (FORMAT csv) <<< 10, <<< 11,"" <<< 12, a <<< 13,"a""b" <<< 14,a"b,c"d <<< 15,\N ;; SELECT id, code FROM events
BEGIN ;; COPY events (id, code, digest) FROM STDIN (DELIMITER '|') <<< 10|a\|b\x41\101\q|\\x01 <<< 11|\N|\\001 ;; SELECT code, digest FROM events
BEGIN ;; COPY events (id, price, is_active) FROM STDIN (FORMAT csv, HEADER, NULL 'x') <<< a,b,c <<< 10,1.005,ye <<< 11,x,x ;; SELECT price, is_active FROM events

-- Settings
BEGIN ;; SET LOCAL TIME ZONE 'europe/london' ;; SHOW TIME ZONE ;; SELECT ts, ts::date FROM events
BEGIN ;; SET LOCAL TIME ZONE -7 ;; SHOW TIME ZONE ;; SELECT ts, extract(hour FROM ts) FROM events
BEGIN ;; SET LOCAL TIME ZONE '+05:30' ;; SHOW TIME ZONE ;; SELECT ts, date_trunc('day', ts), ts::text FROM events
BEGIN ;; SET LOCAL TIME ZONE 'GMT-02:00' ;; SELECT ts, ts::timestamp FROM events
BEGIN ;; SET LOCAL TIME ZONE 'CET' ;; SELECT timestamptz '2026-07-01 12:00', timestamptz '2026-07-01 12:00 CET'
BEGIN ;; SET LOCAL TIME ZONE 'Australia/Lord_Howe' ;; SELECT ts + interval '1 month', ARRAY[ts] FROM events
BEGIN ;; SET LOCAL DateStyle = 'ISO, DMY' ;; SELECT '01-02-26'::date
BEGIN ;; SET LOCAL IntervalStyle = 'iso_8601' ;; SELECT interval '1 day'
CREATE TABLE scratch (v varchar(3)) ;; INSERT INTO scratch VALUES ('äöü  '), (NULL) ;; SELECT v FROM scratch
CREATE TABLE scratch (v varchar(3)) ;; INSERT INTO scratch VALUES ('abc') ;; UPDATE scratch SET v = v || 'd'
CREATE TABLE scratch (v varchar(3)) ;; INSERT INTO scratch SELECT code FROM events
CREATE TABLE scratch (v varchar(3)) ;; COPY scratch FROM STDIN <<< abcd
CREATE TABLE scratch (v varchar(3)) ;; ALTER TABLE scratch ALTER v TYPE varchar(4) ;; INSERT INTO scratch VALUES ('abcd')
BEGIN ;; SAVEPOINT a ;; DELETE FROM events WHERE id > 2 ;; ROLLBACK TO a ;; SELECT count(*) FROM events
BEGIN ;; DECLARE c CURSOR FOR SELECT id FROM events ORDER BY id ;; MOVE 2 c ;; FETCH 3 c ;; FETCH ALL c
CREATE TABLE scratch AS WITH b AS (SELECT 0.0 AS x) SELECT * FROM b ;; UPDATE scratch SET x = 0.25 ;; TABLE scratch
CREATE TABLE scratch AS SELECT * FROM (SELECT round(price) AS x FROM events) s ;; UPDATE scratch SET x = x * 1.04 ;; TABLE scratch
CREATE TABLE scratch AS SELECT * FROM (VALUES (0.5)) v (x) ;; INSERT INTO scratch VALUES (0.04) ;; TABLE scratch
CREATE TABLE scratch AS SELECT price::numeric FROM events ;; UPDATE scratch SET price = 0.125 ;; TABLE scratch
CREATE TABLE scratch AS SELECT x FROM (SELECT price AS x FROM events) s ;; UPDATE scratch SET x = 0.125 ;; TABLE scratch
CREATE TABLE scratch (s text) ;; COPY scratch FROM STDIN <<< a\000b ;; TABLE scratch
