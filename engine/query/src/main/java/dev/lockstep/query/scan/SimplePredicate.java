package dev.lockstep.query.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.sql.ConstantEvaluator;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * A conjunction of comparisons between a column and a valid constant of its type. It cannot raise
 * an error, and any number with one shape can be applied as one join.
 *
 * @param values for each comparison, the text of its constant
 */
record SimplePredicate(List<Comparison> shape, List<String> values) {
  private static final int MAX_ALTERNATIVES = 1_000;
  private static final Set<String> OPERATORS = Set.of("=", "<", "<=", ">", ">=");
  private static final Set<TypeKind> INTEGER_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
  private static final Pattern SMALL_INTEGER = Pattern.compile("-?\\d{1,18}");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Compares a column with a constant of {@code constantType}. */
  record Comparison(int columnId, String operator, TypeKind constantType) {}

  /**
   * Returns simple predicates whose disjunction equals {@code predicate}; none if it is not simple.
   */
  static List<SimplePredicate> parse(RowPredicate predicate) {
    Parser parser = new Parser(predicate);
    List<SimplePredicate> alternatives = parser.parseDisjunction();
    return parser.tokens.isEmpty() ? alternatives : List.of();
  }

  /** Returns the filter that exactly the rows of this predicate satisfy. */
  Filter toFilter() {
    return Filter.and(
        Streams.zip(shape.stream(), values.stream(), SimplePredicate::createRange).toList());
  }

  private static Filter createRange(Comparison comparison, String text) {
    TypeKind type = comparison.constantType();
    Value value =
        switch (type) {
          case VARCHAR -> Value.ofString(text);
          case BIGINT -> Value.ofLong(Long.parseLong(text));
          case UUID -> Value.ofUuid(UUID.fromString(text));
          case DATE -> Value.ofLong(LocalDate.parse(text).toEpochDay());
          default -> Value.ofLong(ConstantEvaluator.findEpochMicros(text, type).orElseThrow());
        };
    String operator = comparison.operator();
    boolean inclusive = operator.endsWith("=");
    return new Filter.Range(
        comparison.columnId(),
        operator.startsWith("<") ? null : value,
        inclusive,
        operator.startsWith(">") ? null : value,
        inclusive);
  }

  private SimplePredicate and(SimplePredicate other) {
    return new SimplePredicate(
        ImmutableList.copyOf(Iterables.concat(shape, other.shape)),
        ImmutableList.copyOf(Iterables.concat(values, other.values)));
  }

  /**
   * Each method returns the disjunctive normal form of what it read, or an empty list on failure.
   */
  private static final class Parser {
    private final Map<String, Integer> columnIds = new HashMap<>();
    private final RowPredicate predicate;
    private final Deque<Token> tokens = new ArrayDeque<>();

    Parser(RowPredicate predicate) {
      this.predicate = predicate;
      predicate.columnTypes().keySet().forEach(id -> columnIds.put(Column.getPhysicalName(id), id));
      tokens.addAll(Lexer.tokenize(predicate.sql()));
    }

    List<SimplePredicate> parseDisjunction() {
      return parseAlternatives(this::parseConjunction, "OR");
    }

    private List<SimplePredicate> parseAlternatives(
        Supplier<List<SimplePredicate>> operand, String separator) {
      List<SimplePredicate> alternatives = new ArrayList<>();
      do {
        if (!alternatives.addAll(operand.get()) || alternatives.size() > MAX_ALTERNATIVES) {
          return List.of();
        }
      } while (accept(separator));
      return alternatives;
    }

    private List<SimplePredicate> parseConjunction() {
      List<SimplePredicate> product = List.of(new SimplePredicate(List.of(), List.of()));
      do {
        List<SimplePredicate> factor =
            accept("(") ? closeParenthesis(parseDisjunction()) : parseComparison();
        if (factor.isEmpty() || product.size() * factor.size() > MAX_ALTERNATIVES) {
          return List.of();
        }
        product = product.stream().flatMap(left -> factor.stream().map(left::and)).toList();
      } while (accept("AND"));
      return product;
    }

    private List<SimplePredicate> closeParenthesis(List<SimplePredicate> content) {
      return accept(")") ? content : List.of();
    }

    private List<SimplePredicate> parseComparison() {
      Integer columnId = tokens.isEmpty() ? null : columnIds.get(tokens.remove().text());
      if (columnId == null) {
        return List.of();
      }
      if (accept("IN")) {
        return accept("(")
            ? closeParenthesis(parseAlternatives(() -> parseOperand(columnId, "="), ","))
            : List.of();
      }
      String operator = tokens.isEmpty() ? "" : tokens.remove().text();
      return OPERATORS.contains(operator) ? parseOperand(columnId, operator) : List.of();
    }

    /** Reads {@code 5}, {@code 'x'} or {@code CAST('x' AS DATE)}. */
    private List<SimplePredicate> parseOperand(int columnId, String operator) {
      TypeKind columnType = requireNonNull(predicate.columnTypes().get(columnId)).kind();
      boolean integer = INTEGER_KINDS.contains(columnType);
      TypeKind type = integer ? TypeKind.BIGINT : columnType;
      boolean cast = accept("CAST");
      if (cast && !accept("(")) {
        return List.of();
      }
      String sign = integer && accept("-") ? "-" : "";
      if (tokens.isEmpty()
          || tokens.element().kind() != (integer ? Token.Kind.NUMBER : Token.Kind.STRING)) {
        return List.of();
      }
      String value = sign + tokens.remove().getUnquotedText();
      return isValid(value, type) && (!cast || (accept("AS") && accept(type.name()) && accept(")")))
          ? List.of(
              new SimplePredicate(
                  List.of(new Comparison(columnId, operator, type)), List.of(value)))
          : List.of();
    }

    private static boolean isValid(String value, TypeKind type) {
      return switch (type) {
        case VARCHAR -> true;
        case BIGINT -> SMALL_INTEGER.matcher(value).matches();
        case UUID -> UUID_TEXT.matcher(value).matches();
        default -> ConstantEvaluator.isPlainTemporal(value, type);
      };
    }

    private boolean accept(String text) {
      boolean found = !tokens.isEmpty() && tokens.element().matches(text);
      if (found) {
        tokens.remove();
      }
      return found;
    }
  }
}
