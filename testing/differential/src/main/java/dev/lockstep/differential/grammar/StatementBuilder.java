package dev.lockstep.differential.grammar;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.differential.history.DecimalOperands;
import dev.lockstep.differential.history.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Collects the parameters and the fallible expressions of one statement. */
final class StatementBuilder {
  private static final String GUARD_MARKER = "<guard>";
  private static final Pattern PARAMETER_MARKER = Pattern.compile("<parameter (\\d+)>");

  private record Parameter(JsonNode value, String literal) {}

  private final List<Parameter> parameters = new ArrayList<>();
  private final List<String> errorProbes = new ArrayList<>();

  /** Returns a marker that {@link #buildStatement} replaces. */
  String addParameter(JsonNode value, String literal) {
    parameters.add(new Parameter(value, literal));
    return "<parameter " + (parameters.size() - 1) + ">";
  }

  /** Returns {@code template} with {@code field} for {@code #}, marked as able to fail. */
  String addFallibleExpression(String template, Field field) {
    errorProbes.add(
        "SELECT max(%s) FROM %s"
            .formatted(template.replace("#", field.name()), requireNonNull(field.baseTable())));
    return GUARD_MARKER + "(" + template.replace("#", field.sql()) + ")";
  }

  Statement buildStatement(String markedSql) {
    List<JsonNode> values = new ArrayList<>();
    String sql =
        replaceParameters(
            markedSql,
            parameter -> {
              values.add(parameter.value());
              return "$" + values.size();
            });
    String referenceSql = replaceParameters(markedSql, Parameter::literal);
    return new Statement(
        DecimalOperands.removeMarks(sql.replace(GUARD_MARKER, "")),
        values,
        referenceSql.replace(GUARD_MARKER, ""),
        referenceSql.replace(GUARD_MARKER, "TRY"),
        List.copyOf(errorProbes));
  }

  private String replaceParameters(String markedSql, Function<Parameter, String> formatter) {
    return PARAMETER_MARKER
        .matcher(markedSql)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    formatter.apply(
                        parameters.get(Integer.parseInt(requireNonNull(match.group(1)))))));
  }
}
