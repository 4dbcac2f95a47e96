package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogTest extends EndpointTestBase {
  /** Grafana's test for whether a schema is on the search path. */
  private static final String IS_ON_SEARCH_PATH =
      """
      quote_ident(table_schema) IN (
        SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
        FROM generate_series(
            array_lower(string_to_array(current_setting('search_path'), ','), 1),
            array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
          string_to_array(current_setting('search_path'), ',') s)""";

  private DatabaseMetaData metadata;

  @BeforeEach
  void createRelations() throws SQLException {
    metadata = connection.getMetaData();
    execute(
        """
        CREATE TABLE totals (day DATE, "Customer" BIGINT, amount DECIMAL(12,2), PRIMARY KEY ("Customer", day));
        CREATE TABLE "Raw Events" (ts TIMESTAMPTZ NOT NULL);
        CREATE VIEW days AS SELECT list(day) AS days FROM totals""");
  }

  /** Hibernate reads the keywords before it chooses a dialect. */
  @Test
  void listsKeywordsForJdbc() throws SQLException {
    assertThat(metadata.getSQLKeywords()).contains(",ilike,").doesNotContain(",select,");
    assertThat(query("SELECT k.catcode FROM pg_get_keywords() AS k WHERE word = 'select'"))
        .containsExactly("R");
  }

  @Test
  void listsSchemasAndTablesForJdbc() throws SQLException {
    assertThat(readRows(metadata.getCatalogs())).containsExactly("lockstep");
    assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM")).contains(dataset);
    assertThat(
            readRows(
                metadata.getTables(null, dataset, "%", new String[] {"TABLE", "VIEW"}),
                "TABLE_NAME",
                "TABLE_TYPE"))
        .containsExactly("Raw Events|TABLE", "totals|TABLE", "days|VIEW");
    assertThat(connection.getSchema()).isEqualTo(dataset);
    assertThat(connection.isValid(10)).isTrue();
  }

  @Test
  void listsColumnsAndKeysForJdbc() throws SQLException {
    assertThat(
            readRows(
                metadata.getColumns(null, dataset, "totals", "%"),
                "COLUMN_NAME",
                "TYPE_NAME",
                "COLUMN_SIZE",
                "IS_NULLABLE",
                "ORDINAL_POSITION"))
        .containsExactly("day|date|13|NO|1", "Customer|int8|19|NO|2", "amount|numeric|12|YES|3");
    assertThat(readRows(metadata.getColumns(null, dataset, "days", "%"), "TYPE_NAME"))
        .containsExactly("_date");
    assertThat(readRows(metadata.getPrimaryKeys(null, dataset, "totals"), "COLUMN_NAME", "KEY_SEQ"))
        .containsExactlyInAnyOrder("Customer|1", "day|2");
    assertThat(
            readRows(
                metadata.getIndexInfo(null, dataset, "totals", true, true),
                "INDEX_NAME",
                "COLUMN_NAME"))
        .containsExactly("totals_pkey|Customer", "totals_pkey|day");
    assertThat(readRows(metadata.getImportedKeys(null, dataset, "totals"))).isEmpty();
    assertThat(readRows(metadata.getExportedKeys(null, dataset, "totals"))).isEmpty();
    assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME")).contains("timestamptz", "uuid");
    assertThat(metadata.getMaxTableNameLength()).isPositive();
  }

  @Test
  void answersTheQueriesOfGrafana() throws SQLException {
    assertThat(query("SELECT current_setting('server_version_num')::int/100 AS version"))
        .containsExactly("1400");
    assertThat(query("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"))
        .isEmpty();
    assertThat(
            query(
                "SELECT quote_ident(table_name) FROM information_schema.tables WHERE %s ORDER BY 1"
                    .formatted(IS_ON_SEARCH_PATH)))
        .containsExactly("\"Raw Events\"", "days", "totals");
    for (String table : List.of("\"Raw Events\"", dataset + ".\"Raw Events\"")) {
      assertThat(
              query(
                  """
          SELECT quote_ident(column_name) AS "column", data_type FROM information_schema.columns
          WHERE CASE WHEN array_length(parse_ident('%1$s'), 1) = 2
            THEN quote_ident(table_schema) = (parse_ident('%1$s'))[1] AND table_name = (parse_ident('%1$s'))[2]
            ELSE quote_ident(table_name) = '%1$s' AND %2$s END"""
                      .formatted(table, IS_ON_SEARCH_PATH)))
          .containsExactly("ts|timestamp with time zone");
    }
  }

  @Test
  void answersTheQueriesOfMetabase() throws SQLException {
    assertThat(
            query(
                """
        SELECT "c"."relname" AS "name", "d"."description", NULLIF("stat"."n_live_tup", ?)
        FROM "pg_catalog"."pg_class" AS "c"
        INNER JOIN "pg_catalog"."pg_namespace" AS "n" ON "c"."relnamespace" = "n"."oid"
        LEFT JOIN "pg_catalog"."pg_description" AS "d" ON ("c"."oid" = "d"."objoid") AND ("d"."classoid" = 'pg_class'::regclass)
        LEFT JOIN "pg_stat_user_tables" AS "stat" ON ("n"."nspname" = "stat"."schemaname")
        WHERE ("n"."nspname" !~ ?) AND c.relkind in ('r', 'v') AND ("n"."nspname" IN (?)) ORDER BY 1""",
                0,
                "^pg_",
                dataset))
        .containsExactly("Raw Events|null|null", "days|null|null", "totals|null|null");
    assertThat(
            query(
                """
        SELECT c.column_name, FORMAT('%s', c.udt_name), FORMAT('"%s"."%s"', c.udt_schema, c.udt_name), pk.column_name IS NOT NULL,
          COL_DESCRIPTION(CAST(CAST(FORMAT('%I.%I', CAST(c.table_schema AS TEXT), CAST(c.table_name AS TEXT)) AS REGCLASS) AS OID), c.ordinal_position)
        FROM "information_schema"."columns" AS c
        LEFT JOIN (
          SELECT tc.table_schema, tc.table_name, kc.column_name FROM information_schema.table_constraints AS tc
          JOIN information_schema.key_column_usage AS kc USING (constraint_name, table_schema, table_name)
        ) AS pk USING (table_schema, table_name, column_name)
        WHERE c.table_schema = ? AND c.table_name = 'totals' AND c.is_identity = 'NO' AND c.is_generated <> 'ALWAYS'
        ORDER BY c.ordinal_position DESC LIMIT 2""",
                dataset))
        .containsExactly(
            "amount|numeric|\"pg_catalog\".\"numeric\"|f|null",
            "Customer|int8|\"pg_catalog\".\"int8\"|t|null");
    assertThat(
            query(
                """
        SELECT a.attname FROM pg_constraint AS c JOIN pg_attribute AS a ON c.conrelid = a.attrelid
        WHERE c.contype = 'p'::char AND a.attnum = ANY(c.conkey) AND c.conrelid = 'totals'::regclass ORDER BY 1"""))
        .containsExactly("Customer", "day");
    assertThat(
            query(
                """
        SELECT t.objectname as table, pg_catalog.has_any_column_privilege(current_user, '"' || t.schemaname || '"."' || t.objectname || '"', 'update') as update
        FROM (SELECT schemaname, tablename AS objectname FROM pg_catalog.pg_tables
          UNION SELECT schemaname, matviewname FROM pg_catalog.pg_matviews) t
        WHERE t.schemaname = ? AND pg_catalog.has_schema_privilege(current_user, t.schemaname, 'usage') ORDER BY 1""",
                dataset))
        .containsExactly("Raw Events|t", "totals|t");
    assertThat(
            query(
                "SELECT typname FROM pg_type t WHERE t.oid IN (SELECT DISTINCT enumtypid FROM pg_enum e)"))
        .isEmpty();
  }

  @Test
  void describesTheVersionBeingRead() throws SQLException {
    String version = query("SHOW lockstep.committed_version").getFirst();
    String sql =
        "SELECT attname FROM pg_attribute WHERE attrelid = '\"Raw Events\"'::regclass ORDER BY attnum";

    execute("BEGIN; ALTER TABLE \"Raw Events\" ADD COLUMN added BIGINT");
    assertThat(query(sql)).containsExactly("ts", "added");
    execute("COMMIT; SET lockstep.version = " + version);

    assertThat(query(sql)).containsExactly("ts");
  }

  @Test
  void listsOtherColumnsWhenAViewIsBroken() throws SQLException {
    executeInEngine("DROP TABLE totals");

    assertThat(readRows(metadata.getColumns(null, dataset, "%", "%"), "COLUMN_NAME"))
        .containsExactly("ts");
  }

  @Test
  void leavesUsersNamesAlone() throws SQLException {
    execute("CREATE TABLE pg_class AS SELECT 1 AS pg_type, 2 AS version, 'it''s %I' AS name");

    assertThat(query("SELECT pg_type, version, format('%s', name) FROM " + dataset + ".pg_class"))
        .containsExactly("1|2|it's %I");
  }
}
