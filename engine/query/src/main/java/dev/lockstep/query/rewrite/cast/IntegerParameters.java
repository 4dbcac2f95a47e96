package dev.lockstep.query.rewrite.cast;

import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.SlotAnalysis;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.query.sql.template.Variable;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A request's integers are BIGINTs, but {@code round(x, n)} and {@code date - n} take only an
 * INTEGER. A statement that finds no function for them gets INTEGERs instead.
 */
public final class IntegerParameters implements Rewrite {
  private static final Pattern SMALL_BIGINT = Pattern.compile("CAST\\((-?\\d{1,9}) AS BIGINT\\)");

  /** Returns {@code parameters} with an INTEGER for each small BIGINT that is not just compared. */
  public static List<String> narrowAll(Template template, List<String> parameters) {
    List<String> narrowed = new ArrayList<>(parameters);
    for (SlotAnalysis.Use use : template.slots().getUses()) {
      if (use.variable().source() == Variable.Source.PARAMETER
          && use.level() == SlotLevel.TYPED_VALUE) {
        Matcher bigint = SMALL_BIGINT.matcher(parameters.get(use.variable().index()));
        if (bigint.matches()) {
          narrowed.set(use.variable().index(), bigint.replaceFirst("CAST($1 AS INTEGER)"));
        }
      }
    }
    return narrowed;
  }

  @Override
  public String classifyValue(String sql, Token literal) {
    return SMALL_BIGINT.matcher(sql).matches() ? "small" : "";
  }

  @Override
  public void rewriteStatement(StatementDraft statement) {
    if (!lacksOverload(statement)) {
      return;
    }
    statement.bindAgain(
        query -> {
          Arguments arguments = query.getArguments();
          query.setArguments(
              arguments.withParameters(narrowAll(query.getTemplate(), arguments.parameters())));
        });
  }

  /** Returns whether the statement calls a function that has no overload for a BIGINT. */
  private static boolean lacksOverload(StatementDraft statement) {
    return SMALL_BIGINT.matcher(statement.getSql()).find()
        && statement.getPlans().isEmpty()
        && statement
            .getContext()
            .findError(statement.getSql())
            .filter(
                error ->
                    String.valueOf(error.getMessage())
                        .matches("(?s).*No function matches[^\n]*BIGINT.*"))
            .isPresent();
  }
}
