package dev.lockstep.query.rewrite.cast;

import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Column;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Rule;
import dev.lockstep.query.rewrite.cast.TextJoinKeys.TextKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Widens the comparison of text with an integer or a DECIMAL. DuckDB casts the text to the number's
 * type, so that a column with {@code '1.5'} equals 2.
 */
public final class ComparedText implements Rewrite {
  /** Hold any BIGINT, and leave 18 decimals. */
  private static final int MIN_INTEGER_DIGIT_COUNT = 20;

  /** Leave 8 decimals beside a wider type, such as that of a sum. */
  private static final int MAX_INTEGER_DIGIT_COUNT = 30;

  @Override
  public void rewriteStatement(StatementDraft statement) {
    JsonNode plans = statement.getPlans();
    List<JsonNode> targets = listTargetTypes(plans);
    if (targets.isEmpty()) {
      return;
    }
    RewriteContext context = statement.getContext();
    // The Java executor leaves text with a fraction to DuckDB only if it needs an integer.
    if (targets.stream().anyMatch(WideDecimals::isDecimal)) {
      context.requireDuckDb("text compared with a DECIMAL without a cast");
    }
    String sql =
        OperandCaster.castOperands(statement, Rule.EQUALITY, ComparedText::chooseType)
            .orElseThrow(ComparedText::createError);
    Set<String> keyNames = listKeyNames(plans);
    statement.setSql(
        keyNames.isEmpty()
            ? sql
            : TextJoinKeys.guardKeys(
                context.getExecution(),
                sql,
                keyNames,
                probe -> findTextKey(context.readPlans(probe))));
  }

  /** Returns the numeric types to which {@code plans} implicitly cast text other than a string. */
  private static List<JsonNode> listTargetTypes(JsonNode plans) {
    return streamCasts(plans).map(SerializedPlans::getType).toList();
  }

  /** Returns the normalized names of the text columns that a join compares with a number. */
  private static Set<String> listKeyNames(JsonNode plans) {
    return SerializedPlans.listNodes(plans).stream()
        .flatMap(join -> streamCasts(join.path("conditions")))
        .map(cast -> Identifiers.normalize(cast.at("/children/0/alias").asText()))
        .filter(name -> !name.isEmpty())
        .collect(toCollection(TreeSet::new));
  }

  private static Stream<JsonNode> streamCasts(JsonNode root) {
    return SerializedPlans.listNodes(root).stream()
        .filter(SerializedPlans::isImplicitCast)
        .filter(cast -> isText(cast.at("/children/0/return_type")))
        .filter(cast -> SerializedPlans.isExactNumber(SerializedPlans.getType(cast)));
  }

  /** {@code plans} are those of a probe, which marks a join key on its left and its right side. */
  private static Optional<TextKey> findTextKey(JsonNode plans) {
    Map<String, List<Column>> probed = OperandCaster.findOperands(plans, Rule.EQUALITY);
    List<JsonNode> types =
        TextJoinKeys.MARKERS.stream()
            .flatMap(marker -> probed.getOrDefault(marker, List.of()).stream().limit(1))
            .map(Column::type)
            .toList();
    String exactType = chooseType(types);
    if (types.size() != 2 || exactType.isEmpty()) {
      return Optional.empty();
    }
    int sideIndex = isText(types.getFirst()) ? 0 : 1;
    return Optional.of(
        new TextKey(sideIndex, exactType, SerializedPlans.getScale(types.get(1 - sideIndex))));
  }

  /** Returns the type in which operands of {@code types} are compared, or "" for DuckDB's own. */
  private static String chooseType(List<JsonNode> types) {
    List<JsonNode> numbers = types.stream().filter(SerializedPlans::isExactNumber).toList();
    if (numbers.isEmpty()
        || types.stream().noneMatch(ComparedText::isText)
        || types.stream().anyMatch(type -> type.path("id").asText().matches("FLOAT|DOUBLE"))) {
      return "";
    }
    int digitCount =
        Math.clamp(
            numbers.stream().mapToInt(SerializedPlans::countIntegerDigits).max().orElseThrow(),
            MIN_INTEGER_DIGIT_COUNT,
            MAX_INTEGER_DIGIT_COUNT);
    int scale = numbers.stream().mapToInt(SerializedPlans::getScale).max().orElseThrow();
    return "DECIMAL(%d,%d)"
        .formatted(
            ColumnType.MAX_DECIMAL_PRECISION,
            Math.max(scale, ColumnType.MAX_DECIMAL_PRECISION - digitCount));
  }

  /** Returns whether one operand, as {@code COLUMNS(*)}, stands for both text and another type. */
  static boolean mixesTypes(List<Column> columns) {
    return columns.stream().map(column -> isText(column.type())).distinct().count() > 1;
  }

  private static LockstepException createError() {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "the statement could round text that it compares with a number; cast the text to a DECIMAL or an integer, or the number to text");
  }

  private static boolean isText(JsonNode type) {
    return type.path("id").asText().equals("VARCHAR") && !type.path("type_info").has("alias");
  }
}
