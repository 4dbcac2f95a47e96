package dev.lockstep.postgres.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sql.lexer.TokenizedStatement;
import org.junit.jupiter.api.Test;

class ParsedStatementTest {
  @Test
  void reusesTheTokensOfAQueryUntilTheyAreReleased() {
    TokenizedStatement source = TokenizedStatement.splitScript("/*a*/ SELECT $1;").getFirst();
    ParsedStatement statement = new ParsedStatement(source, new int[0]);

    assertThat(statement.getRetainedTokens()).isSameAs(source.tokens());
    statement.releaseTokens();
    assertThat(statement.getRetainedTokens()).isNull();
  }
}
