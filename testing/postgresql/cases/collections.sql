-- Arrays
'{1,2}'::int[]
ARRAY[1, 2.5]
ARRAY['a b', NULL, '', 'NULL']
ARRAY[1, 2]::text
ARRAY[true]::text[]
ARRAY['1.6']::int[]
ARRAY[2.5::float8]::int[]
ARRAY[]::int[]
ARRAY[[1, 2], [3, 4]]
(ARRAY[[1, 2], [3, 4]])[1]
cardinality(ARRAY[[1, 2], [3, 4]])
unnest(ARRAY[[1, 2], [3, 4]])
(ARRAY[1, 2, 3])[-1]
(ARRAY[1, 2, 3])[0:2]
(ARRAY[1, 2, 3])[2:]
(ARRAY[1, 2, 3])[:-1]
(ARRAY[7])[1] / 2
ARRAY[1] || 2
ARRAY[1] || NULL
ARRAY[1] || '{2}'
ARRAY[1, NULL] = ARRAY[1, NULL]
ARRAY[1, NULL] @> ARRAY[NULL::int]
ARRAY[1, 2] && ARRAY[2]
3 = ANY(ARRAY[1, NULL])
1 = ANY(NULL::int[])
1 > ALL('{}'::int[])
1 = ANY('{1,2}')
array_length('{}'::int[], 1)
array_upper(ARRAY[1, 2], 1)
array_position(ARRAY[1, NULL], NULL)
array_remove(ARRAY[1, NULL, 1], 1)
array_to_string(ARRAY[1, NULL], ',', '*')
array_to_string('{}'::int[], ',')
array_to_string(ARRAY[true, false], ',')
array_cat(NULL::int[], NULL::int[])
ARRAY(SELECT n FROM events ORDER BY n DESC)
ARRAY(SELECT 1 WHERE false)
* FROM unnest(ARRAY['a', 'b']) WITH ORDINALITY
u FROM unnest(ARRAY[1, 2]) u
* FROM unnest(ARRAY[1, 2], ARRAY['a'])
generate_series(1, 2), generate_series(1, 3)
generate_series(1, 3) / 2
generate_series(0, 1, 0.25)
generate_series(1, 3, 0)
generate_series(timestamp '2026-01-31', '2026-04-30', '1 month')
generate_subscripts(ARRAY[5, 6], 1)

-- Rows
ROW(1, 'a b')
(1, NULL::int) = (1, NULL::int)
(1, 2) < (1, NULL::int)
(1, 2) < (2, NULL::int)
(NULL, NULL) IS NULL
(1, NULL) IS NOT NULL
(1, NULL::int) IN ((1, 2))
id FROM events WHERE (customer_id, n) > (7, 0)
id FROM events WHERE (customer_id, n) NOT IN (SELECT 7, 7)
c FROM customers c
count(DISTINCT (customer_id, is_active)) FROM events
count(c.*) FROM events LEFT JOIN customers c USING (customer_id)

-- JSON
'[1, 2]'::json->-1
'[1, 2]'::json->'0'
'{"0": 1}'::json->0
'{"a.b": 1}'::json->'a.b'
'{"a": 1}'::json->'$.a'
'{"a": 1}'::json->>'/a'
'{"*": 1, "b": 2}'::json->'*'
'{"": 1}'::json->''
'{"a": 1, "a": 2}'::json->>'a'
'{"a": 1.50}'::json->>'a'
'{"a": 1e2}'::jsonb->>'a'
'{"a": 0.12345678901234567890}'::json->>'a'
'{"a": [1,  2]}'::json->>'a'
'{"a": [1,2]}'::jsonb->>'a'
'{"a": null}'::json->'a' IS NULL
'{"a": [5]}'::json#>'{a,0}'
'{"b":1,"a":2}'::jsonb::text
'{"a":1,"b":2}'::jsonb = '{"b":2, "a":1}'
'10'::jsonb > '9'::jsonb
payload::jsonb->'level' = '3.0' FROM events
id FROM events ORDER BY payload::jsonb->'level', id
'{"a": {"b": 1}}'::jsonb @> '{"b": 1}'
'[1, [2]]'::jsonb @> '[2]'
'["a"]'::jsonb ? 'a'
'{"a": 1}'::jsonb ?| ARRAY['a', 'b']
'{"a": 1}'::jsonb || '{"b": null}'
'{"a": 1}'::jsonb - 'a'
('{"a": 1}'::jsonb)['a']
'2.5'::jsonb::int
'"a"'::json::text
json_typeof('1'), jsonb_typeof('"a"'), json_typeof('null')
json_array_length('{}')
json_extract_path_text('{"a": {"b": 1}}', 'a', 'b')
json_object_keys('{"b": 1, "a": 2}')
* FROM json_each('{"a": 1, "b": "x"}')
* FROM jsonb_each_text('{"a": null, "b": "x"}')
* FROM json_array_elements('[1, null]')
to_json('a'::text), to_json(1.50), to_json(NULL::int)
to_json(12345678901234567890.12)
to_json(digest), to_json(ts - local_ts) FROM events
json_build_array(1, 'a', NULL)
json_build_object('ts', ts) FROM events
json_build_object('a', 1)::text
json_object('{a,1}')
row_to_json(c) FROM customers c
json_agg(e ORDER BY id) FROM (SELECT id, ts FROM events) e
json_object_agg(id, code) FROM events
json_agg(id) FROM events WHERE false
jsonb_set('{"a": 1}', '{a}', '2')
jsonb_strip_nulls('{"a": null}')
payload::jsonb - code FROM events, (VALUES (NULL::text)) t (missing) WHERE payload::jsonb - missing IS NULL
'{}'::jsonb ? NULL::text
