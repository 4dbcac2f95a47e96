package dev.lockstep.sql.postgres.parser;

import com.google.common.base.Ascii;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.QueryShape;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Numbers;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.cast.Scales;
import dev.lockstep.sql.postgres.cast.TryCasts;
import dev.lockstep.sql.postgres.operator.ArrayOperators;
import dev.lockstep.sql.postgres.scope.ItemExpansion;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Translates an operand: a literal, a name, a constructor or a subquery, with its suffixes. */
final class PrimaryParser {
  private static final Pattern INTERVAL_UNIT =
      Pattern.compile("(year|quarter|month|week|day|hour|minute|(milli|micro)?second|decade)s?");

  private final Cursor cursor;
  private final Context context;
  private final Scope scope;
  private final ExpressionParser expressions;

  PrimaryParser(Cursor cursor, Context context, Scope scope) {
    this.cursor = cursor;
    this.context = context;
    this.scope = scope;
    this.expressions = new ExpressionParser(cursor, context, scope);
  }

  Expression readPrimary() {
    int start = cursor.getPosition();
    return readSuffixes(start, readAtom());
  }

  /** Reads the column and the fields before {@code .*}. */
  Expression readStarOperand() {
    Expression value = readReference();
    while (!cursor.isAt(".", "*")) {
      cursor.expect(".");
      value = selectField(value, cursor.readName());
    }
    return value;
  }

  private Expression readSuffixes(int start, Expression value) {
    scope.getGroupingSets().addPart(start, cursor.getPosition(), value);
    Expression result;
    if (cursor.accept("::")) {
      result = TypeName.read(cursor).castValue(context, value);
    } else if (cursor.accept("[")) {
      result = readSubscript(value).withDefaultLabel(value, value.getLabel());
    } else if (isAtWholeRowStar(value)) {
      cursor.expect(".", "*");
      result = value;
    } else if (cursor.isAt(".", "*")) {
      ItemExpansion expansion = scope.findItemExpansion().orElseThrow(cursor::createSyntaxError);
      result =
          expansion.readColumn(
              () -> {
                cursor.expect(".", "*");
                return new StarParser(cursor, context, scope).listFields(value);
              });
      if (value.isWholeRow() && !(expansion.startsAt(start) && expressions.isAtExpressionEnd())) {
        throw DialectException.createUnsupported("(row).* within an expression", "omit .*");
      }
    } else if (cursor.accept(".")) {
      String name = cursor.readName();
      result =
          cursor.isAt("(")
              ? new CallParser(cursor, context, scope).readFunction(name, List.of(value))
              : selectField(value, name);
    } else {
      return value;
    }
    return cursor.readNested(() -> readSuffixes(start, result));
  }

  /** Within an expression, {@code name.*} is the row itself, whereas {@code (row).*} expands it. */
  private boolean isAtWholeRowStar(Expression value) {
    return cursor.isAt(".", "*")
        && value.isWholeRow()
        && (!cursor.peekKeyword(-1).equals(")")
            || cursor.isAt(".", "*", ")")
            || cursor.isAt(".", "*", "order"));
  }

  private Expression selectField(Expression value, String name) {
    return context
        .callFunction(
            value.getType().isJson() ? "json_extract" : "struct_extract",
            value,
            Expression.ofString(name))
        .withLabel(name);
  }

  private Expression readAtom() {
    return switch (cursor.peekToken(0).kind()) {
      case STRING, OPAQUE_LITERAL -> Expression.ofString(cursor.readToken().getUnquotedText());
      case NUMBER -> Numbers.parseLiteral(context, cursor.readToken().text());
      case PARAMETER -> context.getParameter(cursor.readToken().text());
      case SYMBOL -> readBracketed();
      case WORD -> readKeywordForm();
      case QUOTED_IDENTIFIER -> readReference();
    };
  }

  private Expression readBracketed() {
    if (cursor.isAt("[")) {
      return readArray();
    } else if (cursor.isAt("{")) {
      return readStruct("");
    } else if (cursor.accept("#")) {
      return OpaqueValues.createImplicitReference(context, scope, "#" + cursor.readToken().text());
    } else if (cursor.isAt("*")) {
      return OpaqueValues.createImplicitReference(context, scope, cursor.copyUntil(Set.of(",")));
    }
    cursor.expect("(");
    if (new QueryParser(cursor, context).isAtQuery()) {
      return readGuarded(this::readScalarSubquery);
    }
    List<String> lastTokens = new ArrayList<>();
    List<Expression> fields =
        cursor.readList(
            () -> {
              Expression field = expressions.readExpression();
              lastTokens.add(cursor.peekKeyword(-2) + cursor.peekKeyword(-1));
              return field;
            });
    cursor.expect(")");
    if (fields.size() > 1
        && lastTokens.contains(".*")
        && fields.stream().anyMatch(Expression::isWholeRow)) {
      throw createNestedRowError();
    }
    return fields.size() == 1 ? fields.getFirst() : Expression.ofRow(context, fields);
  }

  /** PostgreSQL expands {@code name.*} in a row constructor. */
  private static DialectException createNestedRowError() {
    return DialectException.createUnsupported("a whole row in ROW", "list its columns");
  }

  private Expression readGuarded(Supplier<Expression> subqueryReader) {
    return scope.getBranchGuards().readSubquery(cursor, scope, subqueryReader);
  }

  private Expression readScalarSubquery() {
    Query query = readSubquery();
    Expression column = query.listColumns().getFirst();
    return Expression.of("(" + query.render() + ")", column::getType)
        .withElements(listScalarText(query))
        .withLabel(column.getLabel())
        .withCommonMaxLength(List.of(column));
  }

  private Expression readArraySubquery() {
    Query query = new QueryParser(cursor, context).readArrayQuery(scope);
    cursor.expect(")");
    return Expression.of(
        "ARRAY(" + query.render() + ")",
        () -> query.listColumns().getFirst().getType().toArrayType());
  }

  /** Returns the text of a scalar subquery that is a key, if its scale is known. */
  private List<Expression> listScalarText(Query query) {
    List<Integer> indexes = query.listScaledOutputs(context);
    if (indexes.isEmpty() || query.outputs().get().size() > 1) {
      return List.of();
    }
    Expression text =
        Scales.restoreText(
            Expression.of("lockstep_key", SqlType.UNSCALED_NUMERIC),
            Expression.of("lockstep_scale", SqlType.TEXT));
    return List.of(
        Expression.of(
            "(SELECT %s FROM (%s) AS lockstep_scaled(lockstep_key, lockstep_scale))"
                .formatted(text, query.appendScales(indexes).render()),
            SqlType.TEXT));
  }

  private Query readSubquery() {
    Query query = new QueryParser(cursor, context).readQuery(scope);
    cursor.expect(")");
    return query;
  }

  private Expression readKeywordForm() {
    String keyword = cursor.peekKeyword(0);
    if (cursor.accept("null")) {
      return Expression.NULL;
    } else if (cursor.accept("true") || cursor.accept("false")) {
      return Expression.ofConstant(keyword, SqlType.BOOLEAN, keyword);
    } else if (cursor.accept("case")) {
      return new CaseParser(cursor, context, scope, expressions).readCase();
    } else if (cursor.accept("cast", "(") || cursor.accept("try_cast", "(")) {
      Expression value = expressions.readExpression();
      cursor.expect("as");
      TypeName name = TypeName.read(cursor);
      cursor.expect(")");
      return keyword.equals("cast")
          ? name.castValue(context, value)
          : TryCasts.castValue(context, value, name).withLabel(value.getLabel());
    } else if (cursor.accept("exists", "(")) {
      return readGuarded(() -> Expression.ofPredicate("EXISTS (" + readSubquery().render() + ")"))
          .withLabel(keyword);
    } else if (cursor.accept("array", "(")) {
      return readGuarded(this::readArraySubquery).withLabel(keyword);
    } else if (cursor.accept("array")) {
      Expression array = readArray();
      if (array.getType().getElementType().kind() == SqlType.Kind.ARRAY) {
        throw DialectException.createUnsupported(
            "a multidimensional array", "omit ARRAY for a nested list, which is sent as json");
      }
      return array;
    } else if (cursor.accept("row", "(")) {
      List<Expression> fields = cursor.readListUntil(")", expressions::readExpression);
      if (fields.stream().anyMatch(Expression::isWholeRow)) {
        throw createNestedRowError();
      }
      return Expression.ofRow(context, fields);
    } else if (cursor.isAt("map", "{")) {
      return readStruct(cursor.copyItem());
    } else if (cursor.isAt("columns", "(")) {
      Optional<ItemExpansion> item = scope.findItemExpansion();
      return item.isPresent()
          ? item.get().readColumn(new StarParser(cursor, context, scope)::readColumns)
          : OpaqueValues.createImplicitReference(
              context, scope, cursor.copyItem() + cursor.copyItem());
    } else if (SessionKeywords.NAMES.contains(keyword) && !cursor.peekKeyword(1).equals("(")) {
      return SessionKeywords.translateKeyword(context, scope, cursor.readName());
    }
    Optional<Expression> literal = acceptIntervalWithUnit().or(this::acceptTypedLiteral);
    return literal.isPresent() ? literal.get() : readReference();
  }

  /** Reads {@code INTERVAL '5' MINUTE}, where DuckDB also allows a number or an expression. */
  private Optional<Expression> acceptIntervalWithUnit() {
    int start = cursor.getPosition();
    if (!cursor.isAt("interval")
        || (cursor.peekToken(1).kind() == Token.Kind.SYMBOL && !cursor.isAt("interval", "("))
        || cursor.peekToken(1).isIdentifier()) {
      return Optional.empty();
    }
    cursor.skipItem();
    cursor.skipItem();
    String unit = cursor.peekKeyword(0);
    cursor.setPosition(start);
    if (!INTERVAL_UNIT.matcher(unit).matches()) {
      return Optional.empty();
    }
    cursor.skipItem();
    Expression count = readAtom();
    cursor.skipItem();
    Optional<String> text = count.findConstant();
    if (cursor.isAt("to")
        || text.filter(digits -> !digits.matches("[-+]?\\d+") && !unit.startsWith("second"))
            .isPresent()) {
      throw TypeName.createIntervalFieldsError();
    }
    Expression interval =
        text.isPresent()
            ? context.cast(Expression.ofString(text.get() + " " + unit), SqlType.INTERVAL)
            : context.format(
                SqlType.INTERVAL,
                "(INTERVAL (%s) " + unit + ")",
                Numerics.replaceKeys(context, count));
    return Optional.of(interval.withDefaultLabel(Expression.NULL, "interval"));
  }

  private Optional<Expression> acceptTypedLiteral() {
    Token next = cursor.peekToken(1);
    boolean precedesString = next.kind() == Token.Kind.STRING;
    if (next.separator().isEmpty()
        && ((precedesString && (cursor.isAt("b") || cursor.isAt("x")))
            || (cursor.isAt("u", "&")
                && cursor.peekToken(2).separator().isEmpty()
                && cursor.peekToken(2).text().matches("(?s)['\"].*")))) {
      throw DialectException.createUnsupported(
          "a literal with the prefix B, X or U&", "write an integer, a bytea or an E'' string");
    }
    if (!TypeName.isAtKnownType(cursor) && !(precedesString && cursor.isAtName())) {
      return Optional.empty();
    }
    int start = cursor.getPosition();
    if (!next.matches("(")
        || (cursor.peekToken(2).text().matches("\\d{1,9}")
            && (cursor.peekKeyword(3).equals(")") || cursor.peekKeyword(3).equals(",")))) {
      TypeName name = TypeName.readScalar(cursor);
      Token value = cursor.peekToken(0);
      if (value.kind() == Token.Kind.STRING || QueryShape.isLiteralPlaceholder(value)) {
        return Optional.of(name.castValue(context, readAtom()));
      }
    }
    cursor.setPosition(start);
    return Optional.empty();
  }

  private Expression readReference() {
    cursor.accept("pg_catalog", ".");
    if (cursor.peekKeyword(1).equals("(")) {
      return new CallParser(cursor, context, scope)
          .readFunction(Ascii.toLowerCase(cursor.readName()), List.of());
    }
    if (!cursor.isAtName()) {
      throw cursor.createSyntaxError();
    }
    List<String> path = new ArrayList<>(List.of(cursor.readName()));
    // What follows a column is a field, and what follows a dataset or a table is part of the name.
    while (cursor.isAt(".")
        && cursor.peekToken(1).isIdentifier()
        && !cursor.peekKeyword(2).equals("(")
        && isQualifier(path)) {
      cursor.expect(".");
      path.add(cursor.readName());
    }
    return scope.createReference(path, context);
  }

  private boolean isQualifier(List<String> path) {
    if (path.size() > 1 && scope.findRelation(path.get(path.size() - 2)).isPresent()) {
      return path.getLast().equals(path.get(path.size() - 2)) && path.size() == 2;
    }
    return scope.findRelation(path.getLast()).isPresent()
        || scope.findValue(path.getFirst()).isEmpty();
  }

  private Expression readArray() {
    int start = cursor.getPosition();
    cursor.expect("[");
    cursor.copyUntil(Set.of("for", ","));
    boolean isComprehension = cursor.isAt("for");
    cursor.setPosition(start);
    if (isComprehension) {
      return new LambdaParser(cursor, context, scope).readComprehension();
    }
    cursor.expect("[");
    return ArrayOperators.createArray(
            context, cursor.readListUntil("]", expressions::readExpression))
        .withLabel("array");
  }

  private Expression readStruct(String prefix) {
    cursor.expect("{");
    List<Expression> values = new ArrayList<>();
    List<String> entries =
        cursor.readListUntil(
            "}",
            () -> {
              String key = "%s";
              if (prefix.isEmpty()) {
                key = cursor.copyUntil(Set.of(":")).replace("%", "%%");
              } else {
                values.add(Numerics.replaceKeys(context, expressions.readExpression()));
              }
              cursor.expect(":");
              values.add(Numerics.replaceKeys(context, expressions.readExpression()));
              return key + ": %s";
            });
    return context.format(
        prefix + "{" + String.join(",", entries) + "}", values.toArray(Expression[]::new));
  }

  private Expression readSubscript(Expression value) {
    Expression lower = cursor.isAt(":") ? Expression.ofInteger(1) : expressions.readExpression();
    if (cursor.accept("]")) {
      return ArrayOperators.selectElement(context, value, lower);
    }
    cursor.expect(":");
    Expression upper =
        cursor.isAt("]") || cursor.isAt(":")
            ? Expression.ofInteger(Integer.MAX_VALUE)
            : expressions.readExpression();
    Expression slice =
        cursor.accept(":")
            ? context.callFunction("list_slice", value, lower, upper, expressions.readExpression())
            : ArrayOperators.selectSlice(context, value, lower, upper);
    cursor.expect("]");
    return slice;
  }
}
