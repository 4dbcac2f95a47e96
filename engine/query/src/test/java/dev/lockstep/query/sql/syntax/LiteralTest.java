package dev.lockstep.query.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralTest {
  @Test
  void replacesPlainLiteralsAndKeepsAllOtherText() {
    String sql = "SELECT  'it''s', -7, 2.50 /* 1 */ FROM t1\n-- 'a'";

    assertThat(Literal.replaceAll(sql, Literal.findAll(sql), literal -> literal.kind().name()))
        .isEqualTo("SELECT  STRING, -INTEGER, DECIMAL /* 1 */ FROM t1\n-- 'a'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "X'ff'",
        "U&'a'",
        "E'\\' 1'",
        "$$ 1 $$",
        "0x1F",
        "1e5",
        "1_000",
        ".5",
        "5.",
        "$1",
        "\"1\"",
        "/* /* a */ 1 */"
      })
  void findsNoLiteralInOtherSpellings(String sql) {
    assertThat(Literal.findAll(sql)).isEmpty();
  }
}
