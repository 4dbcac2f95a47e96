package dev.lockstep.query.rewrite.cast;

import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.query.rewrite.StatementDraft;

/** Turns the {@link NumericStrings} that an implicit cast would round into numeric literals. */
public final class RoundedStrings implements Rewrite {
  @Override
public String classifyValue(String sql, Token literal) {
return Integer.toString(NumericStrings.getScale(literal));
}

@Override
  public void rewriteStatement(StatementDraft statement) {
if (statement.getPlans().isEmpty()) {
return;
}
StringCasts casts = StringCasts.findStrings(statement.getSql(), statement.getPlans(), statement.getContext()::readPlans);
if (!casts.isEmpty()) {
statement.getContext().requireDuckDb("string with more decimals, without a cast");
statement.setSql(casts.convertStrings(statement.getExecution()));
}
  }

}
