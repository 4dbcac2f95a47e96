-- Transactions of several statements. A refusal fails the test.
BEGIN ;; UPDATE events SET ts = now() WHERE id < 3 ;; DELETE FROM events WHERE ts <> now() ;; SELECT id FROM events
BEGIN ;; UPDATE events SET ts = current_timestamp, local_ts = localtimestamp, day = current_date
  ;; SELECT count(*) FROM events WHERE ts = transaction_timestamp() AND local_ts = localtimestamp AND day = current_date
BEGIN ;; CREATE VIEW scratch AS SELECT now() AS ts ;; UPDATE events SET ts = now() ;; SELECT count(*) FROM events JOIN scratch USING (ts)
BEGIN ;; SELECT count(*) FROM events ;; SELECT statement_timestamp() > now()
statement_timestamp() = now()
CREATE TABLE scratch (ts timestamptz) ;; INSERT INTO scratch VALUES (now()); DELETE FROM scratch WHERE ts < now() ;; SELECT count(*) FROM scratch
CREATE TABLE scratch AS SELECT 1 AS id ;; BEGIN ;; SAVEPOINT s ;; ALTER TABLE scratch ADD n int ;; UPDATE scratch SET n = 1
  ;; ROLLBACK TO s ;; INSERT INTO scratch VALUES (2) ;; COMMIT ;; TABLE scratch
BEGIN ;; DECLARE c CURSOR FOR SELECT id FROM events ORDER BY 1 ;; DELETE FROM events ;; FETCH ALL FROM c
BEGIN ;; SET TRANSACTION READ ONLY ;; SELECT 1 ;; SHOW transaction_read_only
BEGIN ;; SET LOCAL default_transaction_read_only = on ;; DELETE FROM events ;; SHOW transaction_read_only
BEGIN ;; CREATE VIEW scratch AS SELECT id, ts::date AS d, date_trunc('day', ts) AS t, ts::text AS s, extract(hour FROM ts) AS h,
  ts + interval '1 month' AS m, to_char(ts, 'DD HH24') AS c, day::timestamptz AS i FROM events WHERE ts > '2020-01-01'
  ;; SET LOCAL TIME ZONE 'Asia/Tokyo' ;; TABLE scratch ;; SET LOCAL TIME ZONE 'UTC' ;; TABLE scratch ;; SET LOCAL TIME ZONE 'UTC+3' ;; TABLE scratch
BEGIN ;; CREATE VIEW scratch AS SELECT date_trunc('week', ts) AS week, count(*) FROM events GROUP BY 1
  ;; CREATE VIEW scratch_v AS SELECT max(week), sum(count) FROM scratch ;; SET LOCAL TIME ZONE 'America/Denver' ;; TABLE scratch_v
