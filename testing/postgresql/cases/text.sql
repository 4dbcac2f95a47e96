-- Literals
E'a\tb\\c'
E'\x41\101\u00e9'
E'it\'s'
U&'\0061b'
$$a'b$$
$tag$a$$b$tag$
'a\nb'
N'a'
'abcd'::varchar(2)
'abcd'::char
'a'::char(3)
'a '::char(3) = 'a'
'abc'::"char"
'abc'::name
'a' < 'B'
'é' > 'z'
'a' < 'B' COLLATE "C"

-- Concatenation
'a' || NULL
'a' || 1.50
'a' || true
'a' || 1::float8
'at ' || ts FROM events
concat(true, NULL, 1::float8)
concat(ts, digest) FROM events
concat_ws(',', 1, NULL, false)
concat_ws(NULL, 'a')
concat(ARRAY[1, 2], 'a')
format('%s %L %I', NULL, 'it''s', 'A b')
format('%2$s %1$s', 1, true)
format('%-4s|%4s', 'a', 'b')
format('{}', 1)
quote_literal('a\b')
quote_ident('select')
quote_nullable(NULL)

-- Substrings
substr('hello', -2)
substr('hello', 0, 3)
substr('hello', -1, 4)
substr('hello', 2, -1)
substring('hello' FOR 2)
substring('hello' FROM 'l(.)')
substring('hello' FROM 'x')
substring('hello', '2')
substring('foobar' FROM '%#"o_b#"%' FOR '#')
left('hello', -2)
right('hello', -2)
overlay('hello' PLACING 'XY' FROM 2 FOR 3)
position('' IN 'a')
strpos('héllo', 'l')
split_part('a,b', ',', -1)
split_part('a,b', ',', 0)
split_part('abc', '', 1)
split_part(NULL, ',', 1)
trim(BOTH 'xy' FROM 'xyaxy')
trim(LEADING FROM '  a ')
trim(E'\ta\u00a0')
btrim('xax', 'x')
lpad('hello', 2)
rpad('a', 4, 'xy')
lpad('a', 3, '')
repeat('a', -1)
replace('abc', '', 'x')
translate('abca', 'aab', 'xy')
reverse(E'e\u0301a')
upper('straße')
lower('İΣ')
initcap('o''neil mc-x 1st')
ascii('')
chr(0)
chr(233)
octet_length('é')
char_length('😀')
to_hex(-1)
md5('a')
starts_with('abc', '')

-- Patterns
'a\c' LIKE 'a\\c'
'ac' LIKE 'a\c'
'a_' LIKE 'a#_' ESCAPE '#'
'a\' LIKE 'a\' ESCAPE ''
'ab' LIKE 'a\'
'a_c' ~~ 'a\_c'
'É' ILIKE 'é'
'abc' LIKE ANY (ARRAY['x%', 'a%'])
'a_c' NOT LIKE ALL (ARRAY['a\_c'])
'a_c' LIKE code FROM events
'abc' SIMILAR TO 'a.c'
'abc' SIMILAR TO '(a|b)_+'
'a%' SIMILAR TO 'a[%]'
'abc' NOT SIMILAR TO 'a|abc'
'abc' ~ 'b'
'ABC' ~* 'b'
E'a\nb' ~ 'a.b'
E'a\nb' ~ '^b'
'a b' ~ 'a\b'
'a b' ~ 'a\y'
'é' ~ '\w'
'é' ~ '[[:alpha:]]'
'aa' ~ '(a)\1'
'ab' ~ 'a(?=b)'
'A' ~ '(?i)a'
substring('abc' FROM 'a|ab')
regexp_replace('abc', 'a|ab', 'x')
regexp_replace('abab', '(a)(b)', '\2\1\&')
regexp_replace('aBb', 'b', 'x', 'gi')
regexp_replace('abc', 'x*', '-', 'g')
regexp_replace('abc', 'b*', '-', 'g')
regexp_match('ab12', '([a-z]+)(\d+)')
regexp_match('abc123', '(.*?)(\d+)')
regexp_matches('a1b2', '\d', 'g')
regexp_matches('a', 'b')
regexp_split_to_array('a b  c', '\s*')
regexp_split_to_table('a,b', ',')
string_to_array('', ',')
string_to_array('abc', NULL)
string_to_array('abc', '')
string_to_array('a,x', ',', 'x')

-- Bytes
CAST('\xdeadbeef' AS bytea)
bytea '\x0102' || '\x03'
length(digest), digest::text, md5(digest) FROM events
encode(digest, 'base64'), encode(digest, 'hex'), encode(digest, 'escape') FROM events
encode(repeat('a', 60)::bytea, 'base64')
decode('YQ==', 'base64')
sha256('a')
convert_from('\xc3a9', 'UTF8')
code::bytea FROM events
coalesce(digest, '\x0102') FROM events
id FROM events WHERE digest IN ('\xdeadbeef', 'a')
get_byte('\x0102', 1)
substring('34.7' FROM '\d*(?:\d\.\d)?')
regexp_match('abb', '(a?(?:ab)?)(b*)')
regexp_match('xy', '(?:(x)|(y))+')
regexp_replace('xyy', '(?:(x)?y)+', '\1')
regexp_match('aaa', '(a+)+')
