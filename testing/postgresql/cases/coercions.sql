-- The merged column of USING has the common type.
n / 2 FROM events JOIN (SELECT 7.0 AS n) rates USING (n)
n / 2 FROM events LEFT JOIN (SELECT 7::float8 AS n) rates USING (n) ORDER BY id
n / 2, count(*) FROM events NATURAL JOIN (SELECT 7.0 AS n) rates GROUP BY n HAVING n / 2 > 3 ORDER BY n
n / 2 FROM (SELECT 7 AS n) a JOIN (SELECT 7.0 AS n) b USING (n) JOIN (SELECT 7 AS n) c USING (n)
(SELECT n / 2) FROM (SELECT 7 AS n) a JOIN (SELECT 7.0 AS n) b USING (n)
* FROM (SELECT day, id FROM events) a JOIN (SELECT timestamp '2026-03-01' AS day) b USING (day)
n + 1 FROM events JOIN (SELECT 2147483647::bigint AS n) limits USING (n)
customer_id, count(*) FROM (SELECT 7 AS customer_id) a JOIN events USING (customer_id) GROUP BY customer_id
customer_id AS id, count(*) FROM (SELECT 7 AS customer_id) a LEFT JOIN events USING (customer_id) GROUP BY 1
-- An array and an element have their common type.
array_position(ARRAY[ts, day], day), array_position(ARRAY[day], day::timestamptz) FROM events ORDER BY id
array_append(ARRAY[ts], day), array_prepend(ts, ARRAY[day]) FROM events ORDER BY id
ARRAY[ts] || day, ARRAY[day] || ARRAY[ts], array_cat(ARRAY[ts], ARRAY[local_ts]) FROM events ORDER BY id
array_remove(ARRAY[day::timestamptz], day), ARRAY[day] @> ARRAY[day] FROM events ORDER BY id
days FROM (SELECT ARRAY[date '2026-03-01'] AS days UNION SELECT ARRAY[timestamptz '2026-03-01']) d
-- The first use of an untyped parameter decides its type.
count(*) FROM events WHERE $1 BETWEEN day AND day + interval '2 hours' <<< 2026-03-01 12:00
count(*) FROM events WHERE day = $1 AND ts >= $1 <<< 2026-03-01 23:00
price * $1, n / $1 FROM events ORDER BY id <<< 2
$1::date, $1::timestamp <<< 2026-03-01 12:00
count(*) FROM events WHERE $1::text IS NULL OR id = $1::int <<< 3
-- A sample's size is a percentage.
count(*) FROM events TABLESAMPLE SYSTEM (100)
count(*) FROM events e TABLESAMPLE BERNOULLI (100.0) JOIN customers USING (customer_id)
count(*) FROM events TABLESAMPLE SYSTEM ($1) WHERE n > 0 <<< 0
-- A set-returning function in a key of DISTINCT ON is expanded first.
DISTINCT ON (part) unnest(ARRAY[1, id]) AS part, id FROM events ORDER BY part, id
DISTINCT ON (customer_id) customer_id, (SELECT max(v) FROM unnest(ARRAY[1, id]) v) FROM events ORDER BY 1, id
-- A volatile operand is evaluated once.
bool_and(t BETWEEN '2026-05-31' AND '2026-06-30') FROM
  (SELECT timestamptz '2026-06-30' - random() * interval '30 days' AS t FROM generate_series(1, 500)) r
max(extract(minute FROM date_trunc('hour', to_timestamp(1780000000 + floor(random() * 1e5))))) FROM generate_series(1, 500)
min(nullif((random() * 2)::int, 0)), bool_and(floor(random() * 2) IN (0, 1)) FROM generate_series(1, 500)
bool_or(floor(random() * 2) <> ALL (ARRAY[0, 1])), avg(random()) < 1 FROM generate_series(1, 500)
count(DISTINCT extract(timezone FROM to_timestamp(1780000000 + random() * 1e5))) FROM generate_series(1, 500)
count(DISTINCT to_char(to_timestamp(1780000000 + random() * 1e5), 'OF')) FROM generate_series(1, 500)
count(DISTINCT to_char(date '2025-12-31' + (random() * 1)::int, 'YYYY-MM-DD')) FROM generate_series(1, 500)
max(round(random()::numeric / 3, 1)), max(length((random() * 9)::int::text)) FROM generate_series(1, 500)
-- CREATE TABLE AS copies the length of a varchar.
CREATE TABLE scratch AS SELECT code::varchar(3) AS code FROM events WHERE id = 1 ;; CREATE TABLE scratch_copy AS TABLE scratch
  ;; INSERT INTO scratch_copy VALUES ('ab     ') ;; SELECT code, length(code) FROM scratch_copy ORDER BY 1

-- The length of a varchar(n) through views and merged values
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT a FROM scratch UNION SELECT b FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT a FROM scratch UNION ALL SELECT c FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT coalesce(a, b) AS a FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT coalesce(a, 'x') AS a FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT greatest(a, b) AS a FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT nullif(a, b) AS a FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT max(a) AS a FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT CASE WHEN a = c THEN a ELSE b END AS a FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT CASE WHEN a = c THEN a END AS a FROM scratch
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT (SELECT a FROM scratch) AS a
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT a FROM scratch s FULL JOIN scratch t USING (a)
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT * FROM (SELECT a FROM scratch) s JOIN (SELECT b AS a FROM scratch) t USING (a)
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE TABLE scratch_copy AS SELECT * FROM (VALUES ('a'::varchar(2)), ('b'::varchar(2))) v (a) WHERE false
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
CREATE TABLE scratch (a varchar(2), b varchar(2), c varchar(3)) ;; CREATE VIEW scratch_v (x, a) AS SELECT c, b FROM scratch
  ;; CREATE VIEW scratch_w AS SELECT a FROM scratch_v ;; CREATE TABLE scratch_copy AS TABLE scratch_w
  ;; INSERT INTO scratch_copy (a) VALUES ('ab     ') ;; SELECT length(a) FROM scratch_copy
-- IN compares a candidate that reads a column separately from the others.
id, 10 IN (price, $1), n IN (price, $2), n NOT IN (id::bigint, 7, 8) FROM events ORDER BY id <<< 10 <<< 7
id, 0.1::real IN (n, 0.1), 0.1::real IN (n, 0.1, 0.2), 9007199254740993 IN (n::float8, 9007199254740992) FROM events ORDER BY id
-- A subquery reads a grouped column of USING.
n, (SELECT n), count(*) FROM events JOIN (SELECT 7::bigint AS n) b USING (n) GROUP BY 1
n, (SELECT n + 1) FROM events RIGHT JOIN (SELECT 7 AS n) b USING (n) GROUP BY n HAVING 7 IN (SELECT n) ORDER BY (SELECT -n)
k, count(*) FROM (VALUES (9007199254740992), (9007199254740993)) a (k) JOIN (SELECT 9007199254740992::float8 AS k) b USING (k) GROUP BY k
