package dev.lockstep.transaction.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlStatementsTest {
  @Test
  void keepsEachCommentWithItsStatement() {
    assertThat(SqlStatements.splitWithComments("; /*a*/ SELECT ';' /*b*/; /*c*/; SELECT 2; /*d*/"))
        .containsExactly("; /*a*/ SELECT ';' /*b*/;", " /*c*/; SELECT 2; /*d*/");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 'a;''b'",
        "SELECT \"a;\"\"b\"",
        "SELECT E'a\\';b'",
        "SELECT 'a\\'",
        "SELECT $$a;'b$$",
        "SELECT $tag$ $$; $tag$",
        "SELECT /* ; /* nested ; */ ; */ 1",
        "SELECT -- ;\n 1",
        "SELECT a$b$, $1"
      })
  void splitsOnlyOutsideQuotesAndComments(String statement) {
    assertThat(SqlStatements.split(" ;" + statement + ";; COMMIT -- done"))
        .containsExactly(statement, "COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /* nothing */                                                      | EMPTY
          (select 1)                                                         | QUERY
          from d.t                                                           | QUERY
          WITH RECURSIVE a(n) AS (SELECT 1), b AS MATERIALIZED (FROM a) FROM b | QUERY
          WITH update AS (SELECT 1) DELETE FROM d.t                          | DELETE
          start transaction read only                                        | BEGIN
          END                                                                | COMMIT
          rollback                                                           | ROLLBACK
          ROLLBACK TO SAVEPOINT a                                            | UNSUPPORTED
          SET x = 1                                                          | SESSION
          create or replace view d.v as select 1                             | CREATE_VIEW
          ATTACH 'other.db'                                                  | UNSUPPORTED
          """)
  void classifiesByLeadingKeywords(String sql, StatementKind expected) {
    assertThat(SqlStatements.classify(sql)).isEqualTo(expected);
  }

  @Test
  void reportsPositionOfUnterminatedString() {
    assertThatThrownBy(() -> SqlStatements.split("SELECT 'abc"))
        .hasMessage("syntax error at position 8: unterminated string");
  }
}
