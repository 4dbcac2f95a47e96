package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.catalog.CatalogRewriter;
import dev.lockstep.postgres.catalog.CatalogScope;
import dev.lockstep.postgres.dialect.Constants;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.postgres.SqlType;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogScopeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [%.t]      | pg_class c WHERE c.relname = 't'
          [%.p]      | pg_class AS c WHERE (true OR false) AND c.relname LIKE $1 ORDER BY 1
          [d.t]      | pg_namespace n, pg_class c WHERE c.relnamespace = n.oid AND n.nspname LIKE 'd' AND c.relname = 't'
          [%.t]      | pg_class c JOIN pg_index i ON (c.oid = i.indrelid) JOIN pg_class ci ON (ci.oid = i.indexrelid) WHERE c.relname = 't'
          [%.t]      | pg_class c, pg_description d LEFT JOIN pg_class dc ON (dc.oid = d.classoid) WHERE c.relname = 't'
          [%.t, %.u] | pg_class c LEFT JOIN pg_class o ON (o.relname = 'u') WHERE c.relname = 't'
          """)
  void findsTheNamesThatRestrictAllRows(String expected, String clauses) {
    assertThat(findSearches("SELECT c.relname FROM " + clauses)).contains(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 FROM pg_class c WHERE c.relkind = 'r'",
        "1 FROM pg_class c WHERE true OR true AND c.relname = 't'",
        "1 FROM pg_class c WHERE NOT c.relname = 't'",
        "1 FROM pg_class c WHERE c.relname = 't' || 'u'",
        "1 FROM pg_class c WHERE c.relname LIKE 't!_' ESCAPE '!'",
        "1 FROM pg_class c WHERE c.relname ILIKE 't'",
        "1 FROM pg_class c WHERE CASE WHEN true AND c.relname = 't' AND true THEN false ELSE true END",
        "1 FROM pg_class c WHERE 'b' BETWEEN 'a' AND c.relname = 't'",
        "1 FROM pg_class c, pg_class o WHERE c.relname = 't'",
        "1 FROM pg_class c, pg_namespace n WHERE c.relname = 't'",
        "1 FROM pg_class c JOIN pg_class o ON (o.relnamespace = c.relnamespace) WHERE c.relname = 't'",
        "1 FROM pg_class c LEFT JOIN pg_type t ON (c.relname = 't') WHERE true",
        "1 FROM pg_class c LEFT JOIN pg_class o ON (o.oid = c.oid AND o.relname = 't') WHERE true",
        "1 FROM pg_class c LEFT JOIN pg_description d ON (c.oid = d.objoid) WHERE true",
        "1 FROM pg_class c RIGHT JOIN pg_attribute a ON (a.attrelid = c.oid AND c.relname = 't') WHERE true",
        "1 FROM pg_class c, pg_type RIGHT JOIN pg_class o ON (o.relname = 't') WHERE c.relname = 't'",
        "1 FROM pg_class c WHERE c.relname = 't' AND 'u' IN (SELECT relname FROM \"pg_class\")",
        "1 FROM pg_class c, pg_tables o WHERE c.relname = 't'",
        "'u'::regclass FROM pg_class c WHERE c.relname = 't'",
        "c.oid FROM pg_class c WHERE c.relname = 't'",
        "* FROM pg_class c WHERE c.relname = 't'",
        "c FROM pg_class c WHERE c.relname = 't'",
        "random() FROM pg_class c WHERE c.relname = 't'",
        "lockstep_version() FROM pg_class c WHERE c.relname = 't'",
        "pg_backend_pid() FROM pg_class c WHERE c.relname = 't'",
        "current_setting('jit') FROM pg_class c WHERE c.relname = 't'"
      })
  void provesNothingAboutOtherQueries(String sql) {
    assertThat(findSearches("SELECT " + sql)).isEmpty();
  }

  private static Optional<String> findSearches(String sql) {
    return CatalogScope.findSearches(
            CatalogRewriter.rewriteQuery(Lexer.tokenize(sql)).orElseThrow(),
            List.of(Constants.createParameter("p", SqlType.UNKNOWN)))
        .map(
            searches ->
                searches.stream()
                    .map(search -> search.dataset().text() + "." + search.name().text())
                    .toList()
                    .toString());
  }
}
