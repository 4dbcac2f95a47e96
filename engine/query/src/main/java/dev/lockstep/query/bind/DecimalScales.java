package dev.lockstep.query.bind;

import static dev.lockstep.query.rewrite.SerializedPlans.getName;
import static dev.lockstep.query.rewrite.SerializedPlans.getScale;
import static dev.lockstep.query.rewrite.SerializedPlans.getType;
import static dev.lockstep.query.rewrite.SerializedPlans.listElementTypes;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Streams;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.RecursionKeys;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Column;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Rule;
import dev.lockstep.query.rewrite.cast.ComparedText;
import dev.lockstep.query.rewrite.cast.NarrowingCasts;
import dev.lockstep.query.rewrite.cast.NumericStrings;
import dev.lockstep.query.rewrite.cast.RoundedStrings;
import dev.lockstep.query.rewrite.cast.TextJoinKeys;
import dev.lockstep.query.rewrite.defect.DefectivePlans;
import dev.lockstep.query.rewrite.defect.ListExtremes;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the decimals of values whose common type would need more than 38 digits. DuckDB gives up
 * the scale there, so that 0.001 beside a sum of cents becomes 0.00. With the largest scale, a
 * value is either exact or an overflow error. {@link RoundedStrings} get their own scale first, and
 * {@link NarrowingCasts} and {@link ComparedText} get wider types. The same plans show {@link
 * DefectivePlans}.
 */
final class DecimalScales {
  private static final int MAX_PRECISION = 38;

  /** A cast can widen the operands of an outer construct, so each level of nesting takes a pass. */
  private static final int MAX_PASS_COUNT = 16;

  /** Bounds the heap for the markers that a probe adds to the syntax tree. */
  private static final int MAX_OPERAND_COUNT = 100_000;

  /** A longer statement holds data, and is planned only if it has decimals. */
  private static final int MAX_PLANNED_LENGTH = 1 << 20;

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

  /** {@code needsDuckDb} is whether the Java executor could round a value of the original. */
  record Widened(BoundStatement.Renderer renderer, boolean needsDuckDb) {}

  /** Returns {@code statement}, with casts if it would round a value without them. */
  static Widened widenOperands(
      Execution execution, ExposedRelations exposedRelations, BoundStatement.Renderer statement) {
    return new DecimalScales(execution, exposedRelations).rewriteStatement(statement);
  }

  /** Returns whether {@code sql}, which reads no table, needs {@link #widenOperands}. */
  static boolean roundsValue(Execution execution, String sql) {
    DecimalScales scales = new DecimalScales(execution, new ExposedRelations(execution));
    JsonNode plans = scales.readPlans(_ -> sql);
    return findLoss(plans).isPresent()
        || !scales.findRoundedStrings(sql, plans).isEmpty()
        || !ComparedText.listTargetTypes(plans).isEmpty()
        || scales.hasConstantIntervalExtreme(sql);
  }

  private Widened rewriteStatement(BoundStatement.Renderer statement) {
    JsonNode plans = readPlans(statement);
    if (plans.isEmpty()) {
      return new Widened(statement, false);
    }
    DefectivePlans.checkOperators(plans);
    String original =
        exposedRelations.replaceRelations(
            statement.render(scan -> addRelation(subqueries -> subqueries.renderScan(scan))),
            relation -> addRelation(_ -> relation));
    String sql = original;
    RoundedStrings strings = findRoundedStrings(sql, plans);
    if (!strings.isEmpty()) {
      sql = strings.convertStrings(execution);
      plans = readPlans(createRenderer(sql));
    }
    boolean mayNarrow =
        (NarrowingCasts.dependsOnValues(plans) || NarrowingCasts.occursIn(plans))
            && Lexer.tokenize(sql).stream().anyMatch(NarrowingCasts::isSyntax);
    if (mayNarrow && NarrowingCasts.occursIn(plans)) {
      sql = castOperands(sql, Rule.FIRST).orElseThrow(NarrowingCasts::createError);
      plans = readPlans(createRenderer(sql));
    }
    Optional<String> loss = findLoss(plans);
    if (loss.isPresent()) {
      sql =
          castOperands(sql, Rule.WIDEST)
              .filter(widened -> findLoss(readPlans(createRenderer(widened))).isEmpty())
              .orElseThrow(() -> createError(loss.get()));
    }
    List<JsonNode> textTargets = ComparedText.listTargetTypes(plans);
    // The Java executor leaves text with a fraction to DuckDB only if it needs an integer.
    boolean needsDuckDb =
        mayNarrow
            || !sql.equals(original)
            || textTargets.stream().anyMatch(DecimalScales::isDecimal);
    if (!textTargets.isEmpty()) {
      sql = castOperands(sql, Rule.EQUALITY).orElseThrow(ComparedText::createError);
      Set<String> keyNames = ComparedText.listKeyNames(plans);
      if (!keyNames.isEmpty()) {
        sql = TextJoinKeys.guardKeys(execution, sql, keyNames, this::findTextKey);
      }
    }
    // DuckDB also evaluates a constant call for the Java executor.
    boolean hasConstantExtreme = hasConstantIntervalExtreme(sql);
    if (hasConstantExtreme || DefectivePlans.hasIntervalExtreme(plans)) {
      sql = ListExtremes.rewriteCalls(execution, sql);
      needsDuckDb |= hasConstantExtreme;
    }
    return new Widened(sql.equals(original) ? statement : createRenderer(sql), needsDuckDb);
  }

  private boolean hasConstantIntervalExtreme(String sql) {
    return ListExtremes.selectConstantCalls(execution, sql)
        .map(this::planProbe)
        .filter(DefectivePlans::hasIntervalExtreme)
        .isPresent();
  }

  private Optional<TextJoinKeys.TextKey> findTextKey(String probe) {
    Map<String, List<Column>> probed = new HashMap<>();
    collectOperands(planProbe(probe), Rule.EQUALITY, probed);
    return ComparedText.findTextKey(
        TextJoinKeys.MARKERS.stream()
            .flatMap(marker -> probed.getOrDefault(marker, List.of()).stream().limit(1))
            .map(Column::type)
            .toList());
  }

  private RoundedStrings findRoundedStrings(String sql, JsonNode plans) {
    return RoundedStrings.findStrings(sql, plans, this::planProbe);
  }

  /** Returns {@code sql} with casts, unchanged if it needs none, or empty if they do not bind. */
  private Optional<String> castOperands(String sql, Rule rule) {
    Function<List<JsonNode>, String> typeChooser =
        switch (rule) {
          case WIDEST -> DecimalScales::chooseType;
          case FIRST -> NarrowingCasts::chooseType;
          case EQUALITY -> ComparedText::chooseType;
        };
    Map<String, List<Column>> columnsByMarker = Map.of();
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      CommonTypeOperands operands = new CommonTypeOperands(execution, sql, rule);
      if (operands.countOperands() == 0) {
        return Optional.of(sql);
      }
      if (operands.countOperands() > MAX_OPERAND_COUNT) {
        break;
      }
      JsonNode plans =
          planProbe(operands.renderCasts(columnsByMarker, typeChooser, /* isProbe= */ true));
      if (plans.isEmpty()) {
        break;
      }
      Map<String, List<Column>> probed = new HashMap<>();
      collectOperands(plans, rule, probed);
      if (rule == Rule.EQUALITY && probed.values().stream().anyMatch(ComparedText::mixesTypes)) {
        break;
      }
      // Until the types are stable, a cast can have the scale of an operand that was rounded. A
      // comparison has the same type with and without casts.
      if (rule == Rule.EQUALITY || probed.equals(columnsByMarker)) {
        operands = new CommonTypeOperands(execution, sql, rule);
        String widened = operands.renderCasts(probed, typeChooser, /* isProbe= */ false);
        return operands.hasCasts()
            ? Optional.of(widened).filter(_ -> !planProbe(widened).isEmpty())
            : Optional.of(sql);
      }
      columnsByMarker = probed;
    }
    return Optional.empty();
  }

  private static LockstepException createError(String loss) {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "the statement would round %s, its common type with another value; cast both to one DECIMAL type"
            .formatted(loss));
  }

  private JsonNode planProbe(String sql) {
    return serializePlans(Lexer.tokenize(renderWithStubs(createRenderer(sql))));
  }

  private String addRelation(BoundStatement.Renderer relation) {
    relations.add(relation);
    return RELATION_PREFIX + (relations.size() - 1);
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

  /** Returns no plans for a statement that can round nothing. Execution reports its errors. */
  private JsonNode readPlans(BoundStatement.Renderer statement) {
    String sql = renderWithStubs(statement);
    boolean isShort = sql.length() <= MAX_PLANNED_LENGTH;
    List<Token> tokens =
        isShort || DECIMAL_SYNTAX.matcher(sql).find() ? Lexer.tokenize(sql) : List.of();
    if (SerializedPlans.hasParameter(tokens)) {
      return MissingNode.getInstance();
    }
    if (tokens.stream().noneMatch(DecimalScales::isDecimalSyntax)) {
      return isShort
              && (ComparedText.mayOccurIn(tokens)
                  || tokens.stream().anyMatch(NarrowingCasts::isSyntax)
                  || tokens.stream().anyMatch(DefectivePlans::isSyntax))
          ? serializePlansWithinLimits(tokens)
          : MissingNode.getInstance();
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

  /** Almost any statement has text and an equality, so a plan that is too large refuses none. */
  private JsonNode serializePlansWithinLimits(List<Token> tokens) {
    try {
      return serializePlans(tokens);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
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

  private static void collectOperands(
      JsonNode node, Rule rule, Map<String, List<Column>> columnsByMarker) {
    String marker = node.at("/case_checks/0/when_expr/children/0/children/0/value/value").asText();
    if (getName(node).equals("CASE_EXPR") && marker.startsWith(CommonTypeOperands.MARKER_PREFIX)) {
      List<Column> columns = columnsByMarker.computeIfAbsent(marker, _ -> new ArrayList<>());
      JsonNode operand = node.path("else_expr");
      Column column =
          new Column(
              operand.path("alias").asText(),
              rule == Rule.FIRST ? NarrowingCasts.getValueType(operand) : getType(node));
      if (!columns.contains(column)) {
        columns.add(column);
      }
    }
    node.forEach(child -> collectOperands(child, rule, columnsByMarker));
  }

  /** Returns "" if DuckDB's own common type of {@code types} keeps every decimal. */
  private static String chooseType(List<JsonNode> types) {
    List<JsonNode> decimals = types.stream().filter(DecimalScales::isDecimal).toList();
    int scale = decimals.stream().mapToInt(SerializedPlans::getScale).max().orElse(0);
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

  private static String formatType(JsonNode type) {
    return "DECIMAL(%d,%d)".formatted(getPrecision(type), getScale(type));
  }
}
