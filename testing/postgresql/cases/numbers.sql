-- Literals
1e3
1e-3
1.5e2 / 4
.5 + 5.
2147483648 / 3
-2147483648 / 3
9223372036854775808 / 3
1e20 + 1
0.1 + 0.2 = 0.3
1e-1 + 2e-1 = 3e-1
123456789012345678901234567890123456789012 + 1
0.1234567890123456789012345678901234567891

-- Precedence
-2 ^ 2
2 ^ 3 ^ 2
2 * 3 ^ 2
7 / 2 * 2.0
1 + 2 << 3
5 # 3
5 | 3 & 1
~5 + 1
@ -5 + 1
|/ 16 + 9
||/ 27
1 + 2 || 'a'
NOT 1 = 2
1 = 1 IS TRUE
1 < 2 IS NULL
- 5::text::int
5 - -3
5*-3
2 BETWEEN 1 AND 3 AND true
2 BETWEEN SYMMETRIC 3 AND 1

-- Division and overflow
-7 / 2
-7 % 2
7.5 % 2
7 / 2::smallint
7::real / 2
1 / 3.0
1 / 3.0 * 3 = 1
0.3 / 0.1
floor(0.3 / 0.1)
0.3 / 0.1 = 3
(0.7 / 0.1)::int
trunc(4.35 / 0.01)
ceil(1.1 / 0.1)
round(2.01 / 2, 2)
round(5 / 2.0)
(5 / 2.0)::int
div(7.5, 2)
mod(-7, 2)
9007199254740993 / 1.0
2147483647 + 1
32767::smallint + 1
200::smallint * 200
1 << 31
1 << 32
-8 >> 1
1e308::float8 * 10
1e-308::float8 * 1e-308::float8
99999999999999999.9 * 99999999999999999.9
0.00000000001 * 0.00000000001 * 0.00000000001 * 0.00000000001
price * price * price * price FROM events
floor(price / 0.1) FROM events
price % 0.3 FROM events
length(code) / 2 FROM events
row_number() OVER (ORDER BY id) / 2 FROM events

-- Casts
2.5::int
3.5::float8::int
2.5::float8::int
(-2.5)::int
2.5::real::bigint
0.1::real::float8
0.1::real::numeric
0.1::real = 0.1
16777217 = 16777216::real
ratio * 3, ratio + 0.1, ratio * ratio FROM events
id FROM events WHERE ratio IN (0.1, 1.5)
id FROM events WHERE ratio = '0.1'
1.005::float8::numeric(5,2)
1e-20::float8::numeric
1e30::float8::numeric
12.5::numeric(3)
12.5::decimal
1::float(24) / 3
1::double precision / 3
9007199254740993::numeric
'9007199254740993'::text::numeric
speed::numeric * 3 FROM events
0.1::float8::numeric + 0.2::float8::numeric = 0.3
'NaN'::numeric
2::boolean
true::int
1e15::float8::text
1e-5::float8::text
100::float8::text
1234567::real::text
'inf'::float8::text
0.5::text
(-0.5)::numeric(2,2)::text
(1.50 * 2)::text
(10 / 4.0)::text
round(speed::numeric, 2) || '%' FROM events
float8 '1.5'
int4(2.5)
5::bit(4)
B'101'::int
x'ff'::int

-- Functions
round(2.5)
round(2.5::float8)
round(-2.5::float8)
round(5) / 2
round(1234.5, -2)
round(1.5, 3)::text
round(15, -1)
round(price, id) FROM events
trunc(-1.99, 1)
trunc(7) / 2
ceil(7) / 2
floor(-0.5)
sign(-2.5) / 2
sign(7) / 2
abs(-7) / 2
log(100)
log(2, 8)
floor(log(1000.0))
ln(10.0)
exp(1)
power(2, 0.5)
power(2, 62)
2.0 ^ 64
power(0, -1)
power(-8, 0.5)
sqrt(2.0)
cbrt(-8)
gcd(12, -18)
lcm(4, 6)
factorial(20)
factorial(3) / 4
pi()
degrees(1)
acos(2)
cot(0)
sind(30)
scale(1.50)
width_bucket(10, 0, 10, 5)
width_bucket(0.3, 0, 1, 10)
greatest(1, NULL, 2.5)
least('NaN'::float8, 1)
nullif(1, 1.0)
coalesce(NULL, 7) / 2
coalesce(n, 0.5) / 2 FROM events
CASE WHEN true THEN 7 ELSE 1.0 END / 2
CASE WHEN n = 0 THEN NULL ELSE 10 / n END FROM events
'7' / 2
1.5 = '1.54'
price = '1.104' FROM events
coalesce(price, '1.005') FROM events

-- Exact results with more than 15 digits
extract(epoch FROM ts) * 1000000, (extract(epoch FROM ts) * 1000)::bigint FROM events
floor(extract(epoch FROM ts) * 1000), extract(epoch FROM ts) + 0.5 FROM events
extract(epoch FROM ts) - 1767225599 FROM events
floor(extract(epoch FROM ts) / 0.5) * 0.5 FROM events
floor(1772345730999999999 / 1000000000.0)
(1772345730123456789::numeric / 1)::bigint
floor(sum(v) / 10) FROM edge_int8 WHERE v > 0
v::text::numeric FROM edge_numeric
sum(v::text::numeric) FROM edge_int8
('{"id": 1772345730123456789}'::json->>'id')::numeric
sum(v::numeric) = 0.3 FROM (VALUES ('0.1'), ('0.2')) t (v)
sum(v::numeric) FROM (VALUES (0.1::float8), (0.2), (-0.3)) t (v)
sum(price / 10) FROM events WHERE id < 4
100000.1 / 1 - 100000
v::numeric - 52 FROM edge_float8 WHERE v > 52 AND v < 53
round(avg(price), 1), avg(price) = 1.15 FROM events WHERE id < 3
avg(v)::bigint FROM edge_int8 WHERE v = 9007199254740993
coalesce(v, 1 / 3.0) FROM edge_int8
v = 9007199254740992 / 1.0 FROM edge_int8
v = ANY('{99999999999999.999998}') FROM edge_numeric
v + v, v - 0.0000001, v * 1000 FROM edge_numeric
v > 0.0000000000000000000000001, coalesce(0.0000000000000000000000001, v) FROM edge_int8
SELECT 1e37 UNION ALL SELECT 0.001
greatest(sum(id), 21.5), coalesce(0.001, sum(price)), CASE WHEN false THEN sum(customer_id) ELSE 0.5 END FROM events
sum(price) + 0.001, sum(price) * 0.001, sum(price) = 1000022.241 FROM events
ARRAY[sum(price), 0.001] FROM events
SELECT sum(price) FROM events UNION ALL SELECT 0.001
least(ratio, 16777217) FROM events
nullif(id, 1.5) / 2 FROM events
round(-99999999999999.999999, 65)
'1e-300'::float8::float4
0.000001 ^ 10

-- Overflow that an optimizer could remove, and cancellation
n + 7 = 12 FROM events
id FROM events WHERE n * 2 > 12
n - 7 IN (0, 1), n / 300 * 300 = 0, id + 1 BETWEEN 2 AND 3 FROM events
v + 7::int2 = 12 FROM (VALUES (32767::int2), (5::int2)) AS t (v)
avg(v) FROM (VALUES (1e200::float8), (-1e200::float8)) AS t (v)
regr_sxy(y, x) FROM (VALUES (90::float8, 1::float8), (1772345730.25, 0), (90, -1)) AS t (y, x)
regr_intercept(y, x) FROM (VALUES (0.3::float8, 0.1::float8), (0.6, 0.2), (2.1, 0.7)) AS t (y, x)
1.0049 ^ 1.5 - 1.0049
sqrt(2.0) - 1.414
avg(v) FROM (VALUES (1e308::float8), (-1.5), ('NaN')) AS t (v)
v FROM (VALUES (NULL::numeric), (99999999999999.999999)) AS t (v)
stddev_pop(v) FROM (VALUES (9007199254740993), (0)) AS t (v)
degrees(v)::text, radians(v)::text FROM edge_float8 WHERE v < 1e300
width_bucket(0.5::float8, 1e308::float8, -1.5, 300)
1.0 ^ (-9223372036854775808)::numeric
round(q / 7, 2)::text FROM (SELECT DISTINCT price / 1 * 100000000000000000 AS q FROM events) s
-- Rounding beyond the first digit of the type keeps NULL, and can round up.
round(v, -3), round(v, -2) * 12, trunc(v, -3), trunc(v, -2147483648) * 12 FROM (VALUES (999.9), (-500.0), (499.9), (NULL)) t (v)
round(v, -2) + v, round(v, -3), round(999, -3), round(0.6, -1) FROM (VALUES (999::numeric(3)), (NULL)) t (v)
abs(-2147483648)
- -2147483648, -2147483648 + 1
