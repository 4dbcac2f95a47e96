package dev.lockstep.query.sql.filter;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.rewrite.cast.NumericStrings;
import dev.lockstep.query.sql.syntax.Allowlist;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.SessionValue;
import dev.lockstep.query.sql.template.Slots;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Token;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reduces the untrusted expressions of one predicate to constants. Not thread-safe. */
public final class ConstantFolder {
  /** Bounds the DuckDB calls for one predicate. Common literals need none. */
  private static final int MAX_EVALUATIONS = 256;

  private static final Pattern TYPE_PREFIX = Pattern.compile("^([A-Za-z ]+) ('[^']*')$");
  private static final Pattern TYPE_SUFFIX = Pattern.compile("^('[^']*')::([A-Za-z ]+)$");
  private static final Folded UNKNOWN = new Folded("NULL", new Constant.Unknown());

  /** A constant, and validated SQL that computes it. */
  public record Folded(String sql, Constant value) {}

  private final ConstantEvaluator evaluator;
  private final Execution execution;
  private final @Nullable Instant now;
  private int evaluationCount;

  /** Creates a folder. If {@code now} is null, an expression that reads the clock is unknown. */
  public ConstantFolder(ConstantEvaluator evaluator, Execution execution, @Nullable Instant now) {
    this.evaluator = evaluator;
    this.execution = execution;
    this.now = now;
  }

  /** Returns whether {@code token} is a function without parentheses, such as current_date. */
  public static boolean isSessionKeyword(Token token) {
    return token.kind() == Token.Kind.WORD
        && SessionValue.isKeyword(Identifiers.normalize(token.text()));
  }

  /** The value is unknown if {@code expression} is invalid, fails, or is not a constant. */
  public Folded foldExpression(String expression) {
    String literal =
        TYPE_SUFFIX
            .matcher(TYPE_PREFIX.matcher(expression).replaceFirst("CAST($2 AS $1)"))
            .replaceFirst("CAST($1 AS $2)");
    return ConstantEvaluator.parseLiteral(literal)
        .map(value -> new Folded(literal, value))
        .or(() -> validateConstant(expression).map(this::evaluateSql))
        .orElse(UNKNOWN);
  }

  public Folded castConstant(Folded constant, ColumnType type) {
    String sql =
        constant.value() instanceof Constant.Untyped string
            ? NumericStrings.renderValue(string, type)
            : SqlLiterals.cast(constant.sql(), type);
    return constant.value() instanceof Constant.Untyped(_, String text)
            && type.kind() == TypeKind.VARCHAR
        ? new Folded(sql, Constant.of(TypeKind.VARCHAR, text))
        : evaluateSql(sql);
  }

  private Folded evaluateSql(String sql) {
    Optional<Constant> known = evaluator.findValue(sql);
    if (known.isPresent()) {
      return new Folded(sql, known.get());
    }
    return ++evaluationCount > MAX_EVALUATIONS
        ? UNKNOWN
        : new Folded(sql, evaluator.computeValue(execution, sql));
  }

  /** Returns SQL that DuckDB generated from the checked syntax tree, with the clock substituted. */
  private Optional<String> validateConstant(String text) {
    StatementParser.checkText(text);
    if (++evaluationCount > MAX_EVALUATIONS) {
      return Optional.empty();
    }
    JsonNode query;
    try {
      query = Ast.parse(execution, "SELECT (" + text + ")");
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return Optional.empty();
    }
    Allowlist.check(query);
    Allowlist.checkIdentifiers(query);
    JsonNode expression = query.path("select_list").path(0);
    Slots slots = new Slots();
    for (ObjectNode node : Ast.listNodes(expression)) {
      SessionValue.find(node)
          .filter(
              value -> now != null && value != SessionValue.SCHEMA && value != SessionValue.VERSION)
          .map(value -> slots.addIdentifier((arguments, _) -> value.render(arguments)))
          .ifPresent(slot -> Ast.replaceWithColumn(node, slot));
    }
    if (!expression.isObject() || !ConditionParser.isConstant(expression)) {
      return Optional.empty();
    }
    Arguments arguments =
        new Arguments(List.of(), List.of(), now == null ? Instant.EPOCH : now, null, () -> 0);
    return Optional.of(slots.split(Ast.formatExpression(execution, expression)).render(arguments));
  }
}
