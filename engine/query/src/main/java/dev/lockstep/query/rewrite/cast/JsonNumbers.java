package dev.lockstep.query.rewrite.cast;

import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Casts a number that is compared with a JSON value to DOUBLE. DuckDB converts the JSON value to
 * the number's type, which would otherwise make 50.4 equal 50. It refuses what {@link
 * JsonComparisons} still finds.
 */
public final class JsonNumbers implements Rewrite {
  /** DOUBLE distinguishes a number of this many digits from its neighbors and from all integers. */
  private static final int MAX_DIGIT_COUNT = 15;

  private static final String DIGITS = "-?(\\.?\\d){1," + MAX_DIGIT_COUNT + "}\\.?";

  /** A literal, or a parameter as {@code SqlLiterals} renders it. */
  private static final Pattern SHORT_NUMBER =
      Pattern.compile(
          DIGITS
              + "|CAST\\('?"
              + DIGITS
              + "'? AS (SMALLINT|INTEGER|BIGINT|DECIMAL\\([\\d,]+\\))\\)");

  @Override
  public String classifyValue(String sql, Token literal) {
    return isShortNumber(sql) ? "short" : "";
  }

  @Override
  public void rewriteStatement(StatementDraft statement) {
    RewriteContext context = statement.getContext();
    if (JsonComparisons.isAccepted(context, statement.getSql(), statement.getPlans())) {
      return;
    }
    statement.bindAgain(
        query ->
            query.setArguments(
                castComparedNumbers(
                    query.getTemplate(),
                    query.getArguments(),
                    query::renderWith,
                    context::inferParameterTypes,
                    sql -> isAccepted(context, sql))));
    JsonComparisons.checkStatement(context, statement.getSql(), statement.getPlans());
  }

  /** Returns whether the value {@code sql} can be compared with JSON. */
  public static boolean isShortNumber(String sql) {
    return SHORT_NUMBER.matcher(sql).matches();
  }

  public static String castToDouble(String sql) {
    return "CAST(" + sql + " AS DOUBLE)";
  }

  private static boolean isAccepted(RewriteContext context, String sql) {
    return SerializedPlans.hasParameter(Lexer.tokenize(sql))
        || JsonComparisons.isAccepted(context, sql, context.readPlans(sql));
  }

  /**
   * Returns {@code arguments} with those casts.
   *
   * @param renderer returns the statement for its arguments
   * @param typeInferrer returns the types of the placeholders $1, $2, ... of a statement
   * @param isAccepted returns whether a statement rounds no JSON value
   */
  private static Arguments castComparedNumbers(
      Template template,
      Arguments arguments,
      Function<Arguments, String> renderer,
      Function<String, List<String>> typeInferrer,
      Predicate<String> isAccepted) {
    List<String> values = new ArrayList<>(arguments.listValues());
    int[] indexes =
        template.slots().listComparedVariables().stream()
            .mapToInt(arguments::getValueIndex)
            .filter(index -> isShortNumber(values.get(index)))
            .toArray();
    if (indexes.length == 0) {
      return arguments;
    }
    // DuckDB infers no type through the sign of a literal.
    List<String> types =
        typeInferrer.apply(
            renderer.apply(arguments.insertPlaceholders(indexes)).replace("-$", "$"));
    List<Integer> textIndexes = new ArrayList<>();
    for (int i = 0; i < Math.min(indexes.length, types.size()); i++) {
      if (List.of("JSON", "VARCHAR").contains(types.get(i))) {
        values.set(indexes[i], castToDouble(values.get(indexes[i])));
      }
      if (types.get(i).equals("VARCHAR")) {
        textIndexes.add(indexes[i]);
      }
    }
    return removeCasts(
        arguments.withValues(values),
        arguments,
        textIndexes,
        each -> isAccepted.test(renderer.apply(each)));
  }

  /** Restores those of {@code indexes} that are compared with ordinary text, found by bisection. */
  private static Arguments removeCasts(
      Arguments cast, Arguments original, List<Integer> indexes, Predicate<Arguments> isAccepted) {
    if (indexes.isEmpty()) {
      return cast;
    }
    List<String> values = new ArrayList<>(cast.listValues());
    List<String> originalValues = original.listValues();
    indexes.forEach(index -> values.set(index, originalValues.get(index)));
    Arguments restored = cast.withValues(values);
    if (isAccepted.test(restored)) {
      return restored;
    }
    if (indexes.size() == 1) {
      return cast;
    }
    int middle = indexes.size() / 2;
    return removeCasts(
        removeCasts(cast, original, indexes.subList(0, middle), isAccepted),
        original,
        indexes.subList(middle, indexes.size()),
        isAccepted);
  }
}
