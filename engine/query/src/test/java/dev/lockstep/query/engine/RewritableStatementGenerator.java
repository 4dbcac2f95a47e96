package dev.lockstep.query.engine;

import dev.lockstep.query.engine.StatementGenerator.Source;
import dev.lockstep.query.engine.StatementGenerator.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates unordered statements that an optimizer is likely to rewrite. The nested ones of {@link
 * StatementGenerator} seldom keep the rows that would show a wrong rewrite.
 */
final class RewritableStatementGenerator {
  private final Random random;
  private final StatementGenerator generator;

  RewritableStatementGenerator(Random random, List<Source> tables) {
    this.random = random;
    this.generator = new StatementGenerator(random, tables);
  }

  String generateStatement() {
    return random.nextBoolean() ? generateCallComparisons() : generateJoinOfSelectedRows();
  }

  /** Compares a call on each column with a value, which invites inverting the call. */
  private String generateCallComparisons() {
    Source input = generator.createAlias(generator.chooseDimension());
    List<String> items = new ArrayList<>();
    for (Term column : input.columns()) {
      Term call = generator.generateCall(column, input.columns());
      String operator = generator.choose(StatementGenerator.COMPARISONS);
      items.add("(%s %s @%s@)".formatted(call.sql(), operator, call.type()));
    }
    String filter = random.nextBoolean() ? "" : " WHERE " + generator.choose(items);
    for (int i = 0; i < items.size(); i++) {
      items.set(i, items.get(i) + " AS c" + i);
    }
    return "SELECT %s FROM %s%s".formatted(String.join(", ", items), input.sql(), filter);
  }

  /** Joins rows that depend on other rows, below which no filter of the join may move. */
  private String generateJoinOfSelectedRows() {
    // A scan that waits for a subquery starts after the join has computed its filter.
    String scanFilter =
        generator.chooseText(
            "| WHERE amount_ > @AMOUNT@| WHERE id >= (SELECT min(id) FROM large)| WHERE event_time_ < (SELECT max(event_time_) FROM large)");
    String selection =
        generator
            .chooseText(
                "DISTINCT ON (#) $ AS k ~ ORDER BY #, id DESC|DISTINCT ON (#) $ AS k ~ ORDER BY id|$ AS k ~ QUALIFY row_number() OVER (PARTITION BY # ORDER BY id DESC) <= 2|$ AS k ~ ORDER BY #, id LIMIT 50|arg_max($, id) AS k ~ GROUP BY #|lag($) OVER (PARTITION BY # ORDER BY id) AS k ~|$ AS k ~ GROUP BY ROLLUP ($, #)")
            .replace("#", generator.chooseText("code_|quantity_|name_|date_"))
            .replace("$", generator.chooseText("code_|quantity_|integer_"))
            .replace("~", "FROM large" + scanFilter);
    String keys =
        "SELECT %s AS d FROM %s%s"
            .formatted(
                generator.chooseText("id|code_"),
                generator.chooseDimension().sql(),
                generator.chooseText("| WHERE code_ > @CODE@"));
    String join =
        generator.chooseText(
            "JOIN (#) ON k = d|SEMI JOIN (#) ON k = d|RIGHT JOIN (#) ON k = d|WHERE k IN (#)|WHERE EXISTS (FROM (#) WHERE k = d)");
    return "SELECT k, count(*) FROM (SELECT %s) %s GROUP BY k"
        .formatted(selection, join.replace("#", keys));
  }
}
