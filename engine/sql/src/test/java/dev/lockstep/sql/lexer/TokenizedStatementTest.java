package dev.lockstep.sql.lexer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TokenizedStatementTest {
  private static TokenizedStatement createStatement(String sql, String... comments) {
    return new TokenizedStatement(sql, Lexer.tokenize(sql), List.of(comments));
  }

  @Test
  void givesEachStatementItsOwnTokensAndComments() {
    assertThat(
            TokenizedStatement.splitScript("/*a*/; SELECT ';' /*b*/; /*c*/;\nTABLE /*d*/ t; --e"))
        .containsExactly(
            createStatement("SELECT ';'", "/*a*/", "/*b*/"),
            createStatement("TABLE /*d*/ t", "/*c*/", "/*d*/", "--e"));
  }

  @Test
  void returnsOneEmptyStatementForAScriptWithoutAny() {
    assertThat(TokenizedStatement.splitScript("")).containsExactly(createStatement(""));
    assertThat(TokenizedStatement.splitScript("; --a")).containsExactly(createStatement("", "--a"));
  }
}
