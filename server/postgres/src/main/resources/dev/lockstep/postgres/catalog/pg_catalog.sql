-- The system relations and functions of PostgreSQL 14 that clients use to list tables.
-- A query gets only the objects that it needs, so each may use only objects above it.
-- The macro postgres_f implements the function f. Its subqueries use prefixed column names,
-- because an argument is substituted into the body and could otherwise bind to the wrong table.

-- Base tables, which CatalogTables fills.

CREATE TEMP TABLE lockstep_types (
  type_oid INTEGER, type_array_oid INTEGER, type_short_name VARCHAR, type_sql_name VARCHAR,
  type_length SMALLINT, type_category VARCHAR);

-- nsp_path_position is 0 outside the search path, and NULL if the session has none.
CREATE TEMP TABLE lockstep_schemas (
  nsp_oid INTEGER, nsp_name VARCHAR, nsp_is_writable BOOLEAN, nsp_path_position INTEGER);

CREATE TEMP TABLE lockstep_relations (
  rel_oid INTEGER, rel_nsp_oid INTEGER, rel_name VARCHAR, rel_view_sql VARCHAR, rel_kind VARCHAR);

-- col_key_position is 0 outside the primary key.
CREATE TEMP TABLE lockstep_columns (
  col_rel_oid INTEGER, col_position SMALLINT, col_name VARCHAR, col_type_oid INTEGER,
  col_type_modifier INTEGER, col_is_nullable BOOLEAN, col_key_position SMALLINT);

CREATE TEMP TABLE lockstep_keyed_tables (keyed_oid INTEGER);
-- The relations and types of a new PostgreSQL 15 database, from the CSV files with these names.
-- Tools name them in casts, also those that this catalog lacks.
CREATE TEMP TABLE lockstep_system_relations (system_oid INTEGER, system_schema VARCHAR, system_name VARCHAR);
CREATE TEMP TABLE lockstep_system_types (
  named_oid INTEGER, named_array_oid INTEGER, internal_name VARCHAR, printed_name VARCHAR);
CREATE TEMP TABLE lockstep_statements (
  statement_pid INTEGER, statement_token VARCHAR, statement_start TIMESTAMPTZ, statement_sql VARCHAR);

-- Identifiers and arrays.

CREATE TEMP MACRO postgres_quote_ident(word) AS
  CASE WHEN regexp_full_match(word, '[a-z_][a-z0-9_]*') AND word NOT IN (
      'all', 'and', 'as', 'by', 'case', 'check', 'column', 'default', 'desc', 'distinct', 'else',
      'end', 'from', 'group', 'having', 'in', 'join', 'limit', 'not', 'null', 'offset', 'on', 'or',
      'order', 'select', 'table', 'then', 'to', 'union', 'user', 'when', 'where', 'window', 'with')
    THEN word ELSE '"' || replace(word, '"', '""') || '"' END;

CREATE TEMP MACRO postgres_parse_ident(dotted) AS
  list_transform(regexp_extract_all(dotted::VARCHAR, '"(?:[^"]|"")*"|[^."]+'), lambda part:
    CASE WHEN part LIKE '"%' THEN replace(part[2:-2], '""', '"') ELSE lower(trim(part)) END);

CREATE TEMP MACRO postgres__pg_expandarray(items) AS
  unnest(list_transform(items, lambda item, ordinal: {'x': item, 'n': ordinal::INTEGER}));

-- The session.

CREATE TEMP MACRO postgres_pg_get_userbyid(role_oid) AS 'lockstep';
CREATE TEMP MACRO postgres_pg_encoding_to_char(encoding_id) AS 'UTF8';
CREATE TEMP MACRO postgres_pg_is_in_recovery() AS false;
CREATE TEMP MACRO postgres_current_schemas(includes_implicit) AS
  list_concat(CASE WHEN includes_implicit THEN ['pg_catalog'] ELSE [] END,
    (SELECT list(nsp_name ORDER BY nsp_path_position) FROM lockstep_schemas WHERE nsp_path_position > 0));
CREATE TEMP MACRO postgres_pg_backend_pid() AS $process_id;

-- SessionCalls recognizes these structs in a result, and executes them.
CREATE TEMP MACRO postgres_set_config(key_text, value_text, is_local) AS
  {'lockstep_setting': key_text::VARCHAR, 'new_value': value_text::VARCHAR, 'is_local': is_local::BOOLEAN};
CREATE TEMP MACRO postgres_pg_cancel_backend(given_pid) AS
  {'lockstep_cancelled_pid': given_pid::INTEGER, 'ends_session': false};
CREATE TEMP MACRO postgres_pg_terminate_backend(given_pid) AS
  {'lockstep_cancelled_pid': given_pid::INTEGER, 'ends_session': true};

CREATE TEMP VIEW pg_stat_activity AS
  SELECT 1 AS datid, 'lockstep' AS datname, statement_pid AS pid, statement_token AS usename,
    NULL::VARCHAR AS application_name, NULL::VARCHAR AS client_addr, NULL::TIMESTAMPTZ AS backend_start,
    NULL::TIMESTAMPTZ AS xact_start, statement_start AS query_start, statement_start AS state_change,
    NULL::VARCHAR AS wait_event_type, NULL::VARCHAR AS wait_event, 'active' AS state,
    statement_sql AS query, 'client backend' AS backend_type
  FROM lockstep_statements;

-- A constant and not a table, because the arguments of generate_series cannot have a subquery.
CREATE TEMP MACRO postgres_session_settings() AS from_json($settings, '"MAP(VARCHAR, VARCHAR)"');
CREATE TEMP MACRO postgres_find_setting(key_text) AS postgres_session_settings()[lower(key_text)];
CREATE TEMP MACRO postgres_current_setting
  (key_text) AS CASE WHEN key_text IS NOT NULL THEN coalesce(postgres_find_setting(key_text),
    error('unrecognized configuration parameter "' || key_text || '"')) END,
  (key_text, allows_missing) AS postgres_find_setting(key_text);
CREATE TEMP MACRO postgres_version() AS
  'PostgreSQL ' || postgres_find_setting('server_version') || ' (Lockstep)';

CREATE TEMP VIEW pg_settings AS
  SELECT unnest(map_keys(postgres_session_settings())) AS name,
    unnest(map_values(postgres_session_settings())) AS setting;

CREATE TEMP VIEW pg_roles AS
  SELECT 10 AS oid, 'lockstep' AS rolname, false AS rolsuper, true AS rolinherit,
    false AS rolcreaterole, false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication,
    false AS rolbypassrls, -1 AS rolconnlimit, NULL::TIMESTAMPTZ AS rolvaliduntil;

CREATE TEMP VIEW pg_database AS
  SELECT 1 AS oid, 'lockstep' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate,
    'C' AS datctype, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
    0 AS dattablespace, NULL::VARCHAR[] AS datacl;

-- Types.

CREATE TEMP VIEW lockstep_all_types AS
  SELECT *, 0 AS type_element_oid FROM lockstep_types
  UNION ALL
  SELECT type_array_oid, 0, '_' || type_short_name, type_sql_name || '[]', -1::SMALLINT, 'A', type_oid
  FROM lockstep_types;

CREATE TEMP MACRO postgres_function_prefix(short_name) AS
  CASE WHEN starts_with(short_name, '_') THEN 'array_'
    WHEN regexp_matches(short_name, '^(date|interval|json|numeric|time|uuid)') THEN short_name || '_'
    ELSE short_name END;

CREATE TEMP VIEW pg_type AS
  SELECT type_oid AS oid, type_short_name AS typname, 11 AS typnamespace, 10 AS typowner,
    type_length AS typlen, 'b' AS typtype, type_category AS typcategory, true AS typisdefined,
    ',' AS typdelim, 0 AS typrelid, type_element_oid AS typelem, type_array_oid AS typarray,
    postgres_function_prefix(type_short_name) || 'in' AS typinput,
    postgres_function_prefix(type_short_name) || 'recv' AS typreceive,
    postgres_function_prefix(type_short_name) || 'send' AS typsend,
    false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0 AS typcollation,
    NULL::VARCHAR AS typdefault
  FROM lockstep_all_types;

-- An OID without a name prints as its number.
CREATE TEMP MACRO postgres_format_oid(given_oid) AS if(given_oid = 0, '-', given_oid::VARCHAR);
CREATE TEMP MACRO postgres_parse_oid(given_name) AS if(given_name::VARCHAR = '-', 0, TRY_CAST(given_name AS INTEGER));

-- Unlike a function such as to_regclass, a cast fails for an unknown name.
CREATE TEMP MACRO postgres_require_oid(found_oid, given_name, error_prefix) AS
  coalesce(found_oid, CASE WHEN given_name IS NOT NULL
    THEN error(error_prefix || ' "' || given_name || '" does not exist') END);

CREATE TEMP MACRO postgres_find_type_name(given_oid) AS
  (SELECT min(type_sql_name) FROM lockstep_all_types WHERE type_oid = given_oid);
CREATE TEMP MACRO postgres_decimal_precision(modifier) AS CASE WHEN modifier > 0 THEN (modifier - 4) >> 16 END;
CREATE TEMP MACRO postgres_decimal_scale(modifier) AS CASE WHEN modifier > 0 THEN (modifier - 4) & 65535 END;
CREATE TEMP MACRO postgres_format_type(given_oid, modifier) AS
  nullif(concat(postgres_find_type_name(given_oid), CASE
    WHEN modifier > 0 AND given_oid = 1043 THEN '(' || (modifier - 4) || ')'
    ELSE '(' || postgres_decimal_precision(modifier) || ',' || postgres_decimal_scale(modifier) || ')' END), '');
CREATE TEMP MACRO postgres_pg_type_is_visible(given_oid) AS true;

-- Schemas and relations. The index of a primary key has the OID of its table plus 1, and the
-- constraint has that plus 2.

CREATE TEMP VIEW pg_namespace AS
  SELECT nsp_oid AS oid, nsp_name AS nspname, 10 AS nspowner, NULL::VARCHAR[] AS nspacl FROM lockstep_schemas
  UNION ALL VALUES (11, 'pg_catalog', 10, NULL), (12, 'information_schema', 10, NULL);

CREATE TEMP VIEW lockstep_named_relations AS
  SELECT * FROM lockstep_relations JOIN lockstep_schemas ON rel_nsp_oid = nsp_oid;

CREATE TEMP VIEW lockstep_keys AS
  SELECT rel_oid AS key_rel_oid, rel_name || '_pkey' AS key_name, nsp_oid AS key_nsp_oid,
    postgres_quote_ident(nsp_name) || '.' || postgres_quote_ident(rel_name) AS key_table_sql,
    list(col_position ORDER BY col_key_position) AS key_positions,
    list(postgres_quote_ident(col_name) ORDER BY col_key_position) AS key_columns
  FROM lockstep_named_relations JOIN lockstep_columns ON col_rel_oid = rel_oid
  WHERE col_key_position > 0
  GROUP BY ALL;

CREATE TEMP VIEW pg_class AS
  SELECT *, 0 AS reltype, 0 AS reloftype, 10 AS relowner, 0 AS reltablespace, 0 AS relpages,
    -1::FLOAT AS reltuples, 0 AS reltoastrelid, false AS relisshared, 'p' AS relpersistence,
    0::SMALLINT AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
    false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
    'd' AS relreplident, false AS relispartition, NULL::VARCHAR[] AS relacl,
    NULL::VARCHAR[] AS reloptions, NULL::VARCHAR AS relpartbound
  FROM (
    SELECT rel_oid AS oid, rel_name AS relname, rel_nsp_oid AS relnamespace,
      rel_kind AS relkind, 0 AS relam,
      rel_oid IN (SELECT key_rel_oid FROM lockstep_keys) AS relhasindex
    FROM lockstep_relations
    UNION ALL SELECT key_rel_oid + 1, key_name, key_nsp_oid, 'i', 403, false FROM lockstep_keys);

CREATE TEMP VIEW pg_am AS SELECT 403 AS oid, 'btree' AS amname, 'i' AS amtype;

CREATE TEMP VIEW pg_attribute AS
  SELECT col_rel_oid AS attrelid, col_name AS attname, col_type_oid AS atttypid,
    -1 AS attstattarget, type_length AS attlen, col_position AS attnum,
    (type_element_oid <> 0)::INTEGER AS attndims, col_type_modifier AS atttypmod, 'p' AS attstorage,
    '' AS attcompression, NOT col_is_nullable AS attnotnull, false AS atthasdef, '' AS attidentity,
    '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attcollation,
    NULL::VARCHAR[] AS attacl, NULL::VARCHAR[] AS attoptions
  FROM (
    FROM lockstep_columns
    UNION ALL
    SELECT * REPLACE (col_rel_oid + 1 AS col_rel_oid, col_key_position AS col_position)
    FROM lockstep_columns WHERE col_key_position > 0)
  JOIN lockstep_all_types ON type_oid = col_type_oid;

CREATE TEMP VIEW pg_index AS
  SELECT key_rel_oid + 1 AS indexrelid, key_rel_oid AS indrelid,
    len(key_positions)::SMALLINT AS indnatts, len(key_positions)::SMALLINT AS indnkeyatts,
    true AS indisunique, true AS indisprimary, false AS indisexclusion, true AS indimmediate,
    false AS indisclustered, true AS indisvalid, true AS indisready, false AS indisreplident,
    key_positions AS indkey, list_transform(key_positions, lambda item: 0::SMALLINT) AS indoption,
    list_transform(key_positions, lambda item: 0) AS indclass,
    list_transform(key_positions, lambda item: 0) AS indcollation, NULL::VARCHAR AS indexprs, NULL::VARCHAR AS indpred
  FROM lockstep_keys;

CREATE TEMP VIEW pg_constraint AS
  SELECT key_rel_oid + 2 AS oid, key_name AS conname, key_nsp_oid AS connamespace, 'p' AS contype,
    false AS condeferrable, false AS condeferred, true AS convalidated, key_rel_oid AS conrelid,
    0 AS contypid, key_rel_oid + 1 AS conindid, 0 AS conparentid, 0 AS confrelid,
    ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype, key_positions AS conkey,
    NULL::SMALLINT[] AS confkey, true AS conislocal, 0 AS coninhcount, true AS connoinherit
  FROM lockstep_keys;

CREATE TEMP VIEW pg_get_keywords AS
  SELECT keyword_name AS word, catcode, catdesc
  FROM duckdb_keywords() JOIN (VALUES
    ('unreserved', 'U', 'unreserved'),
    ('column_name', 'C', 'unreserved (cannot be function or type name)'),
    ('type_function', 'T', 'reserved (can be function or type name)'),
    ('reserved', 'R', 'reserved')) AS categories(keyword_category, catcode, catdesc) USING (keyword_category);

CREATE TEMP VIEW pg_tables AS
  SELECT nsp_name AS schemaname, rel_name AS tablename, 'lockstep' AS tableowner
  FROM lockstep_named_relations WHERE rel_view_sql IS NULL;

CREATE TEMP VIEW pg_views AS
  SELECT nsp_name AS schemaname, rel_name AS viewname, 'lockstep' AS viewowner, rel_view_sql AS definition
  FROM lockstep_named_relations WHERE rel_kind = 'v';

-- Unlike the engine's own, this one spells types as PostgreSQL does.
CREATE TEMP VIEW columns AS
  SELECT 'lockstep' AS table_catalog, nsp_name AS table_schema, rel_name AS table_name,
    col_name AS column_name, col_position::INTEGER AS ordinal_position, NULL::VARCHAR AS column_default,
    CASE WHEN col_is_nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
    CASE WHEN type_element_oid = 0 THEN type_sql_name ELSE 'ARRAY' END AS data_type,
    if(type_short_name = 'varchar', nullif(col_type_modifier, -1) - 4, NULL) AS character_maximum_length,
    if(type_short_name = 'numeric', postgres_decimal_precision(col_type_modifier), NULL) AS numeric_precision,
    if(type_short_name = 'numeric', postgres_decimal_scale(col_type_modifier), NULL) AS numeric_scale,
    CASE WHEN type_short_name LIKE 'time%' THEN 6 END AS datetime_precision,
    'lockstep' AS udt_catalog, 'pg_catalog' AS udt_schema, type_short_name AS udt_name,
    'NO' AS is_identity, 'NEVER' AS is_generated
  FROM lockstep_named_relations
  JOIN lockstep_columns ON col_rel_oid = rel_oid
  JOIN lockstep_all_types ON type_oid = col_type_oid;

-- Functions of schemas and relations.

-- A relation hides its namesakes later in the search path.
CREATE TEMP VIEW lockstep_visible_relations AS
  FROM lockstep_named_relations WHERE nsp_path_position IS DISTINCT FROM 0
  QUALIFY rank() OVER (PARTITION BY lower(rel_name) ORDER BY nsp_path_position) = 1;

-- A name is visible if it needs no qualifier.
CREATE TEMP VIEW lockstep_class_names (class_oid, class_schema, class_name, class_is_visible) AS
  WITH relations AS (
    SELECT rel_oid, nsp_name, rel_name,
      rel_oid IN (SELECT rel_oid FROM lockstep_visible_relations WHERE nsp_path_position > 0) AS is_visible
    FROM lockstep_named_relations)
  FROM relations
  UNION ALL SELECT rel_oid + 1, nsp_name, rel_name || '_pkey', is_visible
    FROM relations JOIN lockstep_keyed_tables ON keyed_oid = rel_oid
  UNION ALL SELECT *, system_schema = 'pg_catalog' FROM lockstep_system_relations;
CREATE TEMP VIEW lockstep_relation_paths (path_oid, path_parts) AS
  SELECT class_oid, unnest([[], ['lockstep']]) || [lower(class_schema), lower(class_name)] FROM lockstep_class_names
  UNION ALL SELECT class_oid, [lower(class_name)] FROM lockstep_class_names WHERE class_is_visible;

CREATE TEMP MACRO postgres_find_regclass(given_name) AS
  coalesce(postgres_parse_oid(given_name), (SELECT min(path_oid) FROM lockstep_relation_paths
    WHERE path_parts = postgres_parse_ident(lower(given_name::VARCHAR))));
CREATE TEMP MACRO postgres_to_regclass(given_name) AS postgres_find_regclass(given_name);
CREATE TEMP MACRO postgres_require_regclass(given_name) AS
  postgres_require_oid(postgres_to_regclass(given_name), given_name, '42P01: relation');
CREATE TEMP MACRO postgres_from_regclass(given_oid) AS
  coalesce(
    (SELECT min(if(class_is_visible, '', postgres_quote_ident(class_schema) || '.') || postgres_quote_ident(class_name))
      FROM lockstep_class_names WHERE class_oid = given_oid),
    postgres_format_oid(given_oid));

-- Only an internal name can be quoted, and char without quotes is another type than "char".
CREATE TEMP VIEW lockstep_type_spellings AS
  WITH scalars (spelled_oid, type_spelling) AS (
    SELECT named_oid, unnest([printed_name, nullif(internal_name, 'char'), '"' || internal_name || '"'])
    FROM lockstep_system_types
    UNION ALL VALUES (23, 'int'), (701, 'float'), (1042, 'char'), (1043, 'char varying'), (1700, 'dec'), (1700, 'decimal'))
  FROM scalars
  UNION ALL SELECT named_array_oid, unnest([type_spelling || '[]', '_' || internal_name, '"_' || internal_name || '"'])
    FROM scalars JOIN lockstep_system_types ON named_oid = spelled_oid WHERE named_array_oid > 0;
-- Removes the qualifier, modifiers, array bounds and repeated spaces.
CREATE TEMP MACRO postgres_normalize_type(given_name) AS
  lower(given_name::VARCHAR).regexp_replace('\s+', ' ', 'g').trim().regexp_replace('^"?pg_catalog"? ?\. ?', '')
    .regexp_replace('^(n|national )char', 'char').regexp_replace('^float ?\( ?(1?\d|2[0-4]) ?\)', 'real')
    .regexp_replace(' ?\([-\d ,]+\)', '').regexp_replace('^interval( (year|month|day|hour|minute|second|to))+', 'interval')
    .regexp_replace('( array| ?\[[\d ]*\])+$', '[]');
CREATE TEMP MACRO postgres_find_regtype(given_name) AS
  coalesce(
    postgres_parse_oid(given_name),
    (SELECT min(spelled_oid) FROM lockstep_type_spellings WHERE type_spelling = postgres_normalize_type(given_name)));
CREATE TEMP MACRO postgres_to_regtype(given_name) AS
  coalesce(
    postgres_find_regtype(given_name),
    CASE WHEN postgres_to_regclass(rtrim(given_name::VARCHAR, '[]')) IS NOT NULL
        OR given_name::VARCHAR ILIKE 'information_schema.%'
      THEN error('0A000: the regtype of the row type or domain ' || given_name || ' is not supported') END);
CREATE TEMP MACRO postgres_require_regtype(given_name) AS
  postgres_require_oid(postgres_to_regtype(given_name), given_name, '42704: type');
CREATE TEMP MACRO postgres_from_regtype(given_oid) AS
  coalesce(
    (SELECT min(printed_name || if(named_oid = given_oid, '', '[]')) FROM lockstep_system_types
      WHERE given_oid IN (named_oid, nullif(named_array_oid, 0))),
    postgres_format_oid(given_oid));

-- These column names cannot capture a column in the argument of a macro.
CREATE TEMP VIEW lockstep_namespaces AS SELECT oid AS space_oid, nspname AS space_name FROM pg_namespace;
CREATE TEMP MACRO postgres_find_regnamespace(given_name) AS
  coalesce(postgres_parse_oid(given_name), (SELECT min(space_oid) FROM lockstep_namespaces
    WHERE lower(space_name) = lower(trim(given_name::VARCHAR, '"'))));
CREATE TEMP MACRO postgres_to_regnamespace(given_name) AS postgres_find_regnamespace(given_name);
CREATE TEMP MACRO postgres_require_regnamespace(given_name) AS
  postgres_require_oid(postgres_to_regnamespace(given_name), given_name, '3F000: schema');
CREATE TEMP MACRO postgres_from_regnamespace(given_oid) AS
  coalesce((SELECT min(postgres_quote_ident(space_name)) FROM lockstep_namespaces WHERE space_oid = given_oid),
    postgres_format_oid(given_oid));

-- Without a search path every relation counts as visible, so that \dt lists them all.
CREATE TEMP MACRO postgres_pg_table_is_visible(given_oid) AS
  given_oid IN (SELECT unnest([rel_oid, rel_oid + 1]) FROM lockstep_visible_relations);

CREATE TEMP MACRO postgres_find_table_right(relation, privilege) AS
  (SELECT bool_or(nsp_is_writable OR contains(upper(privilege), 'SELECT'))
    FROM lockstep_named_relations WHERE rel_oid = postgres_to_regclass(relation));
CREATE TEMP MACRO postgres_has_table_privilege
  (relation, privilege) AS postgres_find_table_right(relation, privilege),
  (role_name, relation, privilege) AS postgres_find_table_right(relation, privilege);
CREATE TEMP MACRO postgres_has_any_column_privilege
  (relation, privilege) AS postgres_find_table_right(relation, privilege),
  (role_name, relation, privilege) AS postgres_find_table_right(relation, privilege);
CREATE TEMP MACRO postgres_find_schema_right(namespace, privilege) AS
  (SELECT bool_or(nsp_is_writable OR contains(upper(privilege), 'USAGE'))
    FROM lockstep_schemas WHERE nsp_oid = postgres_to_regnamespace(namespace));
CREATE TEMP MACRO postgres_has_schema_privilege
  (namespace, privilege) AS postgres_find_schema_right(namespace, privilege),
  (role_name, namespace, privilege) AS postgres_find_schema_right(namespace, privilege);

CREATE TEMP MACRO postgres_pg_get_viewdef(relation, is_pretty := false) AS
  (SELECT min(rel_view_sql) FROM lockstep_relations WHERE rel_oid = postgres_to_regclass(relation));
CREATE TEMP MACRO postgres_pg_get_constraintdef(given_oid, is_pretty := false) AS
  (SELECT min('PRIMARY KEY (' || array_to_string(key_columns, ', ') || ')')
    FROM lockstep_keys WHERE key_rel_oid + 2 = given_oid);
CREATE TEMP MACRO postgres_pg_get_indexdef(given_oid, key_position := 0, is_pretty := false) AS
  (SELECT min(CASE WHEN key_position > 0 THEN key_columns[key_position]
      ELSE 'CREATE UNIQUE INDEX ' || postgres_quote_ident(key_name) || ' ON ' || key_table_sql
        || ' USING btree (' || array_to_string(key_columns, ', ') || ')' END)
    FROM lockstep_keys WHERE key_rel_oid + 1 = given_oid);

-- Lockstep has no defaults, comments, statistics objects or publications, and computes no sizes.

CREATE TEMP MACRO postgres_pg_get_expr(expression, relation, is_pretty := false) AS NULL::VARCHAR;
CREATE TEMP MACRO postgres_pg_get_serial_sequence(relation, column_name) AS NULL::VARCHAR;
CREATE TEMP MACRO postgres_pg_collation_is_visible(given_oid) AS true;
CREATE TEMP MACRO postgres_obj_description(object_oid, catalog_name := NULL) AS NULL::VARCHAR;
CREATE TEMP MACRO postgres_shobj_description(object_oid, catalog_name) AS NULL::VARCHAR;
CREATE TEMP MACRO postgres_col_description(relation, column_position) AS NULL::VARCHAR;
CREATE TEMP MACRO postgres_pg_get_statisticsobjdef_columns(object_oid) AS NULL::VARCHAR;
CREATE TEMP MACRO postgres_pg_partition_ancestors(relation) AS NULL::INTEGER;
CREATE TEMP MACRO postgres_pg_relation_is_publishable(relation) AS false;
CREATE TEMP MACRO postgres_pg_table_size(relation) AS NULL::BIGINT;
CREATE TEMP MACRO postgres_pg_total_relation_size(relation) AS NULL::BIGINT;

-- Relations for features that Lockstep lacks. They are always empty.

CREATE TEMP VIEW pg_attrdef AS SELECT 0 AS oid, 0 AS adrelid, 0 AS adnum, '' AS adbin LIMIT 0;
CREATE TEMP VIEW pg_auth_members AS SELECT 0 AS roleid, 0 AS member LIMIT 0;
CREATE TEMP VIEW pg_collation AS SELECT 0 AS oid, '' AS collname, 0 AS collnamespace LIMIT 0;
CREATE TEMP VIEW pg_depend AS
  SELECT 0 AS classid, 0 AS objid, 0 AS objsubid, 0 AS refclassid, 0 AS refobjid, 0 AS refobjsubid,
    '' AS deptype LIMIT 0;
CREATE TEMP VIEW pg_description AS
  SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description LIMIT 0;
CREATE TEMP VIEW pg_enum AS SELECT 0 AS oid, 0 AS enumtypid, 0 AS enumsortorder, '' AS enumlabel LIMIT 0;
CREATE TEMP VIEW pg_extension AS
  SELECT 0 AS oid, '' AS extname, 0 AS extnamespace, '' AS extversion LIMIT 0;
CREATE TEMP VIEW pg_inherits AS
  SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending LIMIT 0;
CREATE TEMP VIEW pg_matviews AS
  SELECT nsp_name AS schemaname, rel_name AS matviewname, 'lockstep' AS matviewowner, true AS ispopulated, rel_view_sql AS definition
  FROM lockstep_named_relations WHERE rel_kind = 'm';
CREATE TEMP VIEW pg_opclass AS SELECT 0 AS oid, 0 AS opcmethod, '' AS opcname, true AS opcdefault LIMIT 0;
CREATE TEMP VIEW pg_policy AS
  SELECT 0 AS oid, '' AS polname, 0 AS polrelid, '' AS polcmd, true AS polpermissive,
    [0] AS polroles, '' AS polqual, '' AS polwithcheck LIMIT 0;
CREATE TEMP VIEW pg_proc AS
  SELECT 0 AS oid, '' AS proname, 0 AS pronamespace, '' AS prokind, 0 AS prorettype LIMIT 0;
CREATE TEMP VIEW pg_publication AS SELECT 0 AS oid, '' AS pubname, false AS puballtables LIMIT 0;
CREATE TEMP VIEW pg_publication_rel AS SELECT 0 AS oid, 0 AS prpubid, 0 AS prrelid LIMIT 0;
CREATE TEMP VIEW pg_range AS SELECT 0 AS rngtypid, 0 AS rngsubtype, 0 AS rngmultitypid LIMIT 0;
CREATE TEMP VIEW pg_sequence AS
  SELECT 0 AS seqrelid, 0 AS seqtypid, 0 AS seqstart, 0 AS seqincrement, 0 AS seqmax, 0 AS seqmin,
    0 AS seqcache, false AS seqcycle LIMIT 0;
CREATE TEMP VIEW pg_stat_user_tables AS
  SELECT 0 AS relid, '' AS schemaname, '' AS relname, 0::BIGINT AS n_live_tup LIMIT 0;
CREATE TEMP VIEW pg_statistic_ext AS
  SELECT 0 AS oid, 0 AS stxrelid, '' AS stxname, 0 AS stxnamespace, 0 AS stxstattarget,
    [0] AS stxkeys, [''] AS stxkind LIMIT 0;
CREATE TEMP VIEW pg_tablespace AS SELECT 0 AS oid, '' AS spcname LIMIT 0;
