package dev.lockstep.query.bind;

import static dev.lockstep.query.bind.SerializedPlans.getName;
import static dev.lockstep.query.bind.SerializedPlans.getType;
import static dev.lockstep.query.bind.SerializedPlans.listElementTypes;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Streams;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.CommonTypeOperands;
import dev.lockstep.query.sql.CommonTypeOperands.Column;
import dev.lockstep.query.sql.NumericStrings;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the decimals of values whose common type would need more than 38 digits. DuckDB gives up
 * the scale there, so that 0.001 beside a sum of cents becomes 0.00. With the largest scale, a
 * value is either exact or an overflow error. {@link RoundedStrings} get their own scale first.
 */
final class DecimalScales {
  private static final int MAX_PRECISION = 38;

  /** A cast can widen the operands of an outer construct, so each level of nesting takes a pass. */
  private static final int MAX_PASS_COUNT = 16;

  /** Bounds the heap for the markers that a probe adds to the syntax tree. */
  private static final int MAX_OPERAND_COUNT = 100_000;

  private static final Pattern DECIMAL_SYNTAX =
      Pattern.compile("(?i)dec|numeric|\\d\\.|\\.\\d|\\de-");

  /** Random, so that no string of a statement contains it. */
  private static final String RELATION_PREFIX =
      ErrorTranslator.INTERNAL_PREFIX + UUID.randomUUID().toString().replace("-", "") + "_";

  private static final Pattern RELATION = Pattern.compile(RELATION_PREFIX + "(\\d+)");

  private final Execution execution;
  private final ExposedRelations exposedRelations;
  private final List<BoundStatement.Renderer> relations = new ArrayList<>();

  private DecimalScales(Execution execution, ExposedRelations exposedRelations) {
    this.execution = execution;
    this.exposedRelations = exposedRelations;
  }

  /** Returns {@code statement} with casts, or empty if it rounds no value without them. */
  static Optional<BoundStatement.Renderer> widenOperands(
      Execution execution, ExposedRelations exposedRelations, BoundStatement.Renderer statement) {
    return new DecimalScales(execution, exposedRelations).rewriteStatement(statement);
  }

  /** Returns whether {@code sql}, which reads no table, needs {@link #widenOperands}. */
  static boolean roundsValue(Execution execution, String sql) {
    DecimalScales scales = new DecimalScales(execution, new ExposedRelations(execution));
    JsonNode plans = scales.readPlans(_ -> sql);
    return findLoss(plans).isPresent() || !scales.findRoundedStrings(sql, plans).isEmpty();
  }

  private Optional<BoundStatement.Renderer> rewriteStatement(BoundStatement.Renderer statement) {
    JsonNode plans = readPlans(statement);
    if (plans.isEmpty()) {
      return Optional.empty();
    }
    String sql =
        exposedRelations.replaceRelations(
            statement.render(scan -> addRelation(subqueries -> subqueries.renderScan(scan))),
            relation -> addRelation(_ -> relation));
    RoundedStrings strings = findRoundedStrings(sql, plans);
    if (!strings.isEmpty()) {
      sql = strings.convertStrings(execution);
      plans = readPlans(createRenderer(sql));
    }
    Optional<String> loss = findLoss(plans);
    if (loss.isPresent()) {
      return Optional.of(castOperands(sql, loss.get()));
    }
    return strings.isEmpty() ? Optional.empty() : Optional.of(createRenderer(sql));
  }

  private RoundedStrings findRoundedStrings(String sql, JsonNode plans) {
    return RoundedStrings.findStrings(
        sql,
        plans,
        probe -> serializePlans(Lexer.tokenize(renderWithStubs(createRenderer(probe)))));
  }

  private BoundStatement.Renderer castOperands(String sql, String loss) {
    Map<String, List<Column>> columnsByMarker = Map.of();
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      CommonTypeOperands operands = new CommonTypeOperands(execution, sql);
      if (operands.countOperands() > MAX_OPERAND_COUNT) {
        break;
      }
      Map<String, List<Column>> probed = new HashMap<>();
      collectOperands(readPlans(addCasts(operands, columnsByMarker, /* isProbe= */ true)), probed);
      // Until the types are stable, a cast can have the scale of an operand that was rounded.
      if (probed.equals(columnsByMarker)) {
        BoundStatement.Renderer widened =
            addCasts(new CommonTypeOperands(execution, sql), probed, /* isProbe= */ false);
        JsonNode plans = readPlans(widened);
        if (!plans.isEmpty() && findLoss(plans).isEmpty()) {
          return widened;
        }
        break;
      }
      columnsByMarker = probed;
    }
    throw new LockstepException(
        ErrorCode.INVALID_SQL,
        "the statement would round %s, its common type with another value; cast both to one DECIMAL type"
            .formatted(loss));
  }

  private String addRelation(BoundStatement.Renderer relation) {
    relations.add(relation);
    return RELATION_PREFIX + (relations.size() - 1);
  }

  private BoundStatement.Renderer addCasts(
      CommonTypeOperands operands, Map<String, List<Column>> columnsByMarker, boolean isProbe) {
    return createRenderer(
        operands.renderCasts(columnsByMarker, DecimalScales::chooseType, isProbe));
  }

  private BoundStatement.Renderer createRenderer(String sql) {
    return subqueries -> {
      Function<String, String> renderer =
          index -> relations.get(Integer.parseInt(index)).render(subqueries);
      return RELATION
          .matcher(sql)
          .replaceAll(
              match -> Matcher.quoteReplacement(renderer.apply(requireNonNull(match.group(1)))));
    };
  }

  /** Returns no plans for a statement without decimals. Execution reports a statement's errors. */
  private JsonNode readPlans(BoundStatement.Renderer statement) {
    String sql = renderWithStubs(statement);
    List<Token> tokens = DECIMAL_SYNTAX.matcher(sql).find() ? Lexer.tokenize(sql) : List.of();
    if (tokens.stream().noneMatch(DecimalScales::isDecimalSyntax)
        || SerializedPlans.hasParameter(tokens)) {
      return MissingNode.getInstance();
    }
    if (RecursionKeys.removeKeys(tokens).mayChangeTypes()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "beside a DECIMAL, USING KEY supports only aggregates that return their argument, such as min and max; aggregate in the recursive term instead");
    }
    return serializePlans(tokens);
  }

  private String renderWithStubs(BoundStatement.Renderer statement) {
    return exposedRelations.replaceWithStubs(statement.render(BoundScan::renderEmpty));
  }

  private JsonNode serializePlans(List<Token> tokens) {
    try {
      return SerializedPlans.readPlans(execution, tokens);
    } catch (LockstepException e) {
      // DuckDB can run statements whose plan it cannot serialize.
      execution.checkActive();
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return MissingNode.getInstance();
    }
  }

  private static boolean isDecimalSyntax(Token token) {
    return (token.kind() == Token.Kind.NUMBER && token.text().contains("."))
        || NumericStrings.getScale(token) > 0
        || token.text().matches("(?i)\"?(dec|decimal|numeric)\"?");
  }

  /** Describes the first implicit cast below {@code node} that can round a value. */
  private static Optional<String> findLoss(JsonNode node) {
    JsonNode operand = node.path("children").path(0);
    Optional<String> loss =
        SerializedPlans.isImplicitCast(node) && !isExactConstant(operand, getType(node))
            ? findLoss(getType(operand), getType(node))
            : Optional.empty();
    for (JsonNode child : node) {
      if (loss.isEmpty() && child.isContainerNode()) {
        loss = findLoss(child);
      }
    }
    return loss;
  }

  private static Optional<String> findLoss(JsonNode source, JsonNode target) {
    if (isDecimal(source) && isDecimal(target)) {
      return getPrecision(target) == MAX_PRECISION && getScale(target) < getScale(source)
          ? Optional.of("a %s to a %s".formatted(formatType(source), formatType(target)))
          : Optional.empty();
    }
    return Streams.zip(
            listElementTypes(source).stream(),
            listElementTypes(target).stream(),
            DecimalScales::findLoss)
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** A constant such as the 0.0 in {@code coalesce(sum(x), 0.0)} loses only zeros. */
  private static boolean isExactConstant(JsonNode operand, JsonNode target) {
    JsonNode digits = operand.at("/value/value");
    int lostDigitCount = Math.max(0, getScale(getType(operand)) - getScale(target));
    return digits.isIntegralNumber()
        && digits.bigIntegerValue().mod(BigInteger.TEN.pow(lostDigitCount)).signum() == 0;
  }

  private static void collectOperands(JsonNode node, Map<String, List<Column>> columnsByMarker) {
    String marker = node.at("/case_checks/0/when_expr/children/0/children/0/value/value").asText();
    if (getName(node).equals("CASE_EXPR") && marker.startsWith(CommonTypeOperands.MARKER_PREFIX)) {
      List<Column> columns = columnsByMarker.computeIfAbsent(marker, _ -> new ArrayList<>());
      Column column = new Column(node.at("/else_expr/alias").asText(), getType(node));
      if (!columns.contains(column)) {
        columns.add(column);
      }
    }
    node.forEach(child -> collectOperands(child, columnsByMarker));
  }

  /** Returns "" if DuckDB's own common type of {@code types} keeps every decimal. */
  private static String chooseType(List<JsonNode> types) {
    List<JsonNode> decimals = types.stream().filter(DecimalScales::isDecimal).toList();
    int scale = decimals.stream().mapToInt(DecimalScales::getScale).max().orElse(0);
    boolean isExact =
        types.stream()
            .allMatch(type -> type.path("id").asText().matches("DECIMAL|NULL|.*INT|U?INTEGER"));
    return isExact
            && decimals.stream()
                .anyMatch(type -> getPrecision(type) - getScale(type) + scale > MAX_PRECISION)
        ? "DECIMAL(%d,%d)".formatted(MAX_PRECISION, scale)
        : "";
  }

  private static boolean isDecimal(JsonNode type) {
    return type.path("id").asText().equals("DECIMAL");
  }

  private static int getPrecision(JsonNode type) {
    return type.at("/type_info/width").asInt();
  }

  private static int getScale(JsonNode type) {
    return type.at("/type_info/scale").asInt();
  }

  private static String formatType(JsonNode type) {
    return "DECIMAL(%d,%d)".formatted(getPrecision(type), getScale(type));
  }
}
