package dev.lockstep.query.predicate;

import static dev.lockstep.query.predicate.NotStorableException.checkStorable;

import com.google.common.base.Ascii;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.filter.TruncationUnit;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Parses the two sides of a comparison: a column, possibly truncated, and a constant. */
final class OperandParser {

  /** These bind more tightly than a comparison, so they are part of its operand. */
  private static final Set<String> OPERAND_SYMBOLS = Set.of("+", "-", "*", "/", "%", "||", "::");

  /** These may end an operand, or change how it is compared. */
  private static final Set<String> OPERATOR_KEYWORDS =
      Set.of(
          "ALL", "AND", "ANY", "BETWEEN", "CASE", "ESCAPE", "GLOB", "ILIKE", "IN", "IS", "ISNULL",
          "LIKE", "NOT", "NOTNULL", "OR", "SIMILAR", "SOME");

  private static final Pattern UNIT_LITERAL = Pattern.compile("'[a-zA-Z]+'");
  private static final Set<String> LITERAL_KEYWORDS = Set.of("TRUE", "FALSE", "NULL");

  private final TableName table;
  private final TableSchema schema;
  private final ConstantFolder folder;

  OperandParser(TableName table, TableSchema schema, ConstantFolder folder) {
    this.table = table;
    this.schema = schema;
    this.folder = folder;
  }

  Optional<Operand> findOperand(TokenRange expression) {
    TokenRange range = expression.removeParentheses();
    boolean isCastCall = range.isCallOf("CAST");
    List<TokenRange> cast = isCastCall ? range.skip(1).getContent().split("AS") : range.split("::");
    if (cast.size() == 2 && cast.getLast().matches("DATE")) {
      return findDateOperand(cast.getFirst());
    }
    if (range.isCallOf("date")) {
      return findDateOperand(range.skip(1));
    }
    if (range.isCallOf("date_trunc")) {
      List<TokenRange> arguments = range.skip(1).getContent().split(",");
      String literal = arguments.getFirst().toSql();
      TruncationUnit unit =
          UNIT_LITERAL.matcher(literal).matches()
              ? TruncationUnit.findByName(literal.substring(1, literal.length() - 1)).orElse(null)
              : null;
      return unit == null || arguments.size() != 2
          ? Optional.empty()
          : findColumn(arguments.getLast())
              .map(column -> new Operand(column, column.type(), unit))
              .filter(Operand::isTimestamp);
    }
    return findColumn(range).map(column -> new Operand(column, column.type(), null));
  }

  private Optional<Operand> findDateOperand(TokenRange argument) {
    return findColumn(argument)
        .map(column -> new Operand(column, ColumnType.of(TypeKind.DATE), TruncationUnit.DAY))
        .filter(operand -> operand.isTimestamp() || operand.getKind() == TypeKind.DATE);
  }

  private Optional<Column> findColumn(TokenRange expression) {
    List<TokenRange> parts = expression.removeParentheses().split(".");
    if (!parts.stream().allMatch(part -> part.size() == 1 && isName(part.tokens().getFirst()))) {
      return Optional.empty();
    }
    List<String> path =
        parts.stream().map(part -> part.tokens().getFirst().getUnquotedText()).toList();
    boolean isOfTable =
        switch (path.size()) {
          case 1 -> true;
          case 2 -> Ascii.equalsIgnoreCase(path.getFirst(), table.name());
          case 3 -> table.equals(new TableName(path.get(0), path.get(1)));
          default -> false;
        };
    return schema.findColumn(path.getLast()).filter(column -> isOfTable && !column.isNested());
  }

  static boolean isName(Token token) {
    return token.isIdentifier()
        && !LITERAL_KEYWORDS.contains(Ascii.toUpperCase(token.text()))
        && !ConstantFolder.isSessionKeyword(token);
  }

  ConstantFolder.Folded parseConstant(TokenRange expression) {
    checkStorable(expression.findIndex(OperandParser::mayEndOperand) < 0);
    // The statement itself decides what a keyword means that is also the name of a column.
    checkStorable(
        expression.tokens().stream()
            .filter(ConstantFolder::isSessionKeyword)
            .allMatch(token -> schema.findColumn(token.text()).isEmpty()));
    return folder.foldExpression(expression.removeParentheses().toSql());
  }

  private static boolean mayEndOperand(Token token) {
    return token.kind() == Token.Kind.SYMBOL
        ? !OPERAND_SYMBOLS.contains(token.text())
        : token.kind() == Token.Kind.WORD
            && OPERATOR_KEYWORDS.contains(Ascii.toUpperCase(token.text()));
  }
}
