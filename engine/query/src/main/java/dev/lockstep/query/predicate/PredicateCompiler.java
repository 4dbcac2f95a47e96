package dev.lockstep.query.predicate;

import static dev.lockstep.query.predicate.NotStorableException.checkStorable;

import com.google.common.base.CharMatcher;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.predicate.Operand.EqualRange;
import dev.lockstep.query.rewrite.cast.HexLiterals;
import dev.lockstep.query.rewrite.cast.OffsetLiterals;
import dev.lockstep.query.sql.filter.Constant;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.filter.ConstantFolder.Folded;
import dev.lockstep.query.sql.filter.FilterSql;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Translates an untrusted condition to an <em>equivalent</em> filter. It works on tokens, so that
 * the predicates of streaming ingest need no call to DuckDB.
 *
 * <p>A filter has no negation. Each method therefore returns the rows on which its condition has
 * the value {@code truthValue}, and a row on which it is NULL is in neither result.
 */
public final class PredicateCompiler {
  /** Whatever else a list holds, DuckDB compares its elements with such an operand in this type. */
  private static final Set<TypeKind> WIDEST_KINDS =
      Set.of(TypeKind.TIMESTAMPTZ, TypeKind.VARCHAR, TypeKind.UUID, TypeKind.DOUBLE);

  private static final CharMatcher WILDCARD = CharMatcher.anyOf("%_\\");

  private final TableSchema schema;
  private final ConstantFolder folder;
  private final OperandParser operands;

  public PredicateCompiler(TableName table, TableSchema schema, ConstantFolder folder) {
    this.schema = schema;
    this.folder = folder;
    this.operands = new OperandParser(table, schema, folder);
  }

  /** Returns empty if {@code condition} has to run as a query, which also reports its errors. */
  public Optional<RowPredicate> compile(String condition) {
    try {
      checkStorable(!HexLiterals.occursIn(condition));
      List<Token> tokens = Lexer.tokenize(condition);
      Filter filter = parseCondition(new TokenRange(tokens), true, 0);
      checkStorable(!(OffsetLiterals.hasUncastLiteral(tokens) && mayUseLocalTime(tokens, filter)));
      return Optional.of(FilterSql.createCoveringPredicate(filter, schema))
          .filter(predicate -> predicate.filter().equals(filter));
    } catch (NotStorableException _) {
      return Optional.empty();
    }
  }

  /** Returns whether a column or a conversion has a type without a time zone. */
  private boolean mayUseLocalTime(List<Token> tokens, Filter filter) {
    return tokens.stream().anyMatch(token -> token.matches("DATE") || token.matches("TIMESTAMP"))
        || filter.getColumnIds().stream()
            .map(id -> schema.getColumn(id).type().kind())
            .anyMatch(kind -> kind == TypeKind.TIMESTAMP || kind == TypeKind.DATE);
  }

  private Filter parseCondition(TokenRange condition, boolean truthValue, int depth) {
    checkStorable(depth < TokenRange.MAX_NESTING_DEPTH);
    TokenRange range = condition.removeParentheses();
    for (String connective : List.of("OR", "AND")) {
      List<TokenRange> parts = range.split(connective);
      if (parts.size() > 1) {
        List<Filter> filters =
            parts.stream().map(part -> parseCondition(part, truthValue, depth + 1)).toList();
        return connective.equals("AND") == truthValue ? Filter.and(filters) : Filter.or(filters);
      }
    }
    if (range.startsWith("NOT")) {
      return parseCondition(range.skip(1), !truthValue, depth + 1);
    }
    if (range.matches("NULL")) {
      return Filter.none();
    }
    int index = range.findIndex(PredicateCompiler::startsTest);
    return index < 0
        ? parseBoolean(range, truthValue)
        : parseTest(range.slice(0, index), range.skip(index), truthValue);
  }

  static boolean startsTest(Token token) {
    return Operator.findByToken(token).isPresent()
        || Stream.of("IS", "NOT", "IN", "BETWEEN", "LIKE").anyMatch(token::matches);
  }

  private Filter parseBoolean(TokenRange range, boolean truthValue) {
    Operand operand = operands.findOperand(range).orElse(null);
    if (operand == null) {
      return foldCondition(range.toSql(), truthValue);
    }
    checkStorable(operand.getKind() == TypeKind.BOOLEAN);
    return Filter.equalTo(operand.column().id(), Value.ofLong(truthValue ? 1 : 0));
  }

  private Filter foldCondition(String sql, boolean truthValue) {
    checkStorable(Lexer.tokenize(sql).stream().noneMatch(ConstantFolder::isSessionKeyword));
    if (folder.foldExpression(sql).value() instanceof Constant.Other(TypeKind kind, Value value)
        && kind == TypeKind.BOOLEAN) {
      return (value.toLong() != 0) == truthValue ? Filter.all() : Filter.none();
    }
    throw new NotStorableException();
  }

  /** {@code test} is the operator and what follows it. */
  private Filter parseTest(TokenRange left, TokenRange test, boolean truthValue) {
    Operand operand = operands.findOperand(left).orElse(null);
    Operator operator = Operator.findByToken(test.tokens().getFirst()).orElse(null);
    TokenRange right = test.skip(1);
    if (operand == null) {
      Operand rightOperand = operands.findOperand(right).orElse(null);
      return operator == null || rightOperand == null
          ? foldCondition(left.toSql() + " " + test.toSql(), truthValue)
          : parseComparison(rightOperand, operator.swapOperands(), left, truthValue);
    }
    if (operator == Operator.EQUAL && right.isCallOf("ANY")) {
      return parseList(operand, right.skip(1).removeParentheses(), truthValue);
    }
    if (operator != null) {
      return parseComparison(operand, operator, right, truthValue);
    }
    if (test.startsWith("IS")) {
      return right.startsWith("NOT")
          ? parseIs(operand, right.skip(1), !truthValue)
          : parseIs(operand, right, truthValue);
    }
    return test.startsWith("NOT")
        ? parseKeywordTest(operand, right, !truthValue)
        : parseKeywordTest(operand, test, truthValue);
  }

  private Filter parseComparison(
      Operand operand, Operator operator, TokenRange constant, boolean truthValue) {
    return isNull(constant)
        ? Filter.none()
        : findEqualRanges(operand, List.of(constant))
            .getFirst()
            .toFilter(truthValue ? operator : operator.negate());
  }

  private Filter parseIs(Operand operand, TokenRange test, boolean truthValue) {
    if (test.startsWith("DISTINCT", "FROM")) {
      return parseNullSafeEquality(operand, test.skip(2), !truthValue);
    }
    checkStorable(test.matches("NULL") || test.matches("TRUE") || test.matches("FALSE"));
    return parseNullSafeEquality(operand, test, truthValue);
  }

  private Filter parseNullSafeEquality(Operand operand, TokenRange constant, boolean truthValue) {
    int columnId = operand.column().id();
    if (isNull(constant)) {
      return truthValue ? new Filter.IsNull(columnId) : Filter.isNotNull(columnId);
    }
    Filter filter = parseComparison(operand, Operator.EQUAL, constant, truthValue);
    return truthValue ? filter : Filter.or(List.of(filter, new Filter.IsNull(columnId)));
  }

  private Filter parseKeywordTest(Operand operand, TokenRange test, boolean truthValue) {
    TokenRange right = test.skip(1);
    if (test.startsWith("IN")) {
      return right.isEnclosedBy("(")
          ? parseMembership(operand, right.getContent().split(","), truthValue)
          : parseList(operand, right, truthValue);
    }
    EqualRange range;
    if (test.startsWith("LIKE")) {
      range = parsePattern(operand, right);
    } else {
      List<TokenRange> ends = right.split("AND");
      checkStorable(test.startsWith("BETWEEN") && ends.size() == 2);
      List<EqualRange> ranges = findEqualRanges(operand, ends);
      EqualRange upper = ranges.getLast();
      range =
          new EqualRange(
              upper.columnId(), ranges.getFirst().start(), upper.end(), upper.includesEnd());
    }
    return range.toFilter(truthValue ? Operator.EQUAL : Operator.NOT_EQUAL);
  }

  /**
   * Unlike in IN (...), the elements of a list value get their common type without the operand.
   * With decimals, DuckDB may then round either side to fit 38 digits.
   */
  private Filter parseList(Operand operand, TokenRange list, boolean truthValue) {
    TypeKind kind = operand.getKind();
    checkStorable(
        list.isEnclosedBy("[")
            && kind != TypeKind.FLOAT
            && kind != TypeKind.DOUBLE
            && kind != TypeKind.DECIMAL);
    List<TokenRange> elements = list.getContent().split(",");
    for (TokenRange element : elements) {
      checkStorable(!isNull(element));
      if (kind != TypeKind.VARCHAR) {
        Constant value = operands.parseConstant(element).value();
        checkStorable(!(value instanceof Constant.Untyped));
        checkStorable(!(value instanceof Constant.Exact exact && exact.value().scale() > 0));
      }
    }
    return parseMembership(operand, elements, truthValue);
  }

  private Filter parseMembership(Operand operand, List<TokenRange> elements, boolean truthValue) {
    List<EqualRange> ranges =
        findEqualRanges(operand, elements.stream().filter(element -> !isNull(element)).toList());
    if (truthValue) {
      return Filter.or(ranges.stream().map(range -> range.toFilter(Operator.EQUAL)).toList());
    }
    return ranges.size() < elements.size()
        ? Filter.none()
        : Filter.and(ranges.stream().map(range -> range.toFilter(Operator.NOT_EQUAL)).toList());
  }

  /** Returns the strings that match a pattern of the form {@code prefix%}. */
  private EqualRange parsePattern(Operand operand, TokenRange constant) {
    checkStorable(operand.getKind() == TypeKind.VARCHAR);
    String pattern =
        findEqualRanges(operand, List.of(constant)).getFirst().start().bytes().toStringUtf8();
    int length = pattern.length() - 1;
    checkStorable(length > 0 && pattern.endsWith("%") && WILDCARD.indexIn(pattern) == length);
    int last = pattern.codePointBefore(length);
    checkStorable(last != Character.MAX_CODE_POINT && last + 1 != Character.MIN_SURROGATE);
    String successor =
        pattern.substring(0, length - Character.charCount(last)) + Character.toString(last + 1);
    return new EqualRange(
        operand.column().id(),
        Value.ofString(pattern.substring(0, length)),
        Value.ofString(successor),
        false);
  }

  private List<EqualRange> findEqualRanges(Operand operand, List<TokenRange> expressions) {
    List<Folded> constants = expressions.stream().map(operands::parseConstant).toList();
    // IN and BETWEEN cast all operands to one type, so one can change how another compares.
    checkStorable(
        WIDEST_KINDS.contains(operand.type().kind())
            || constants.stream().map(constant -> constant.value().getClass()).distinct().count()
                <= 1);
    return constants.stream()
        .map(
            constant ->
                constant.value() instanceof Constant.Untyped
                    ? folder.castConstant(constant, operand.type())
                    : constant)
        .map(constant -> operand.findEqualRange(constant, folder))
        .toList();
  }

  private static boolean isNull(TokenRange expression) {
    return expression.removeParentheses().matches("NULL");
  }
}
