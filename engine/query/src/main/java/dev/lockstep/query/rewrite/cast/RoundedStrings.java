package dev.lockstep.query.rewrite.cast;

import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.sql.lexer.Token;

/** Turns the {@link NumericStrings} that an implicit cast would round into numeric literals. */
public final class RoundedStrings implements Rewrite {
  @Override
  public String classifyValue(String sql, Token literal) {
    return Integer.toString(NumericStrings.getScale(literal));
  }

  @Override
  public boolean isNeededByJava() {
    return true;
  }

  @Override
  public void rewriteStatement(StatementDraft statement) {
    if (statement.getPlans().isEmpty()) {
      return;
    }
    StringCasts casts =
        StringCasts.findStrings(
            statement.getSql(), statement.getPlans(), statement.getContext()::readPlans);
    if (!casts.isEmpty()) {

      statement.setSql(casts.convertStrings(statement.getExecution()));
    }
  }
}
