package dev.lockstep.transaction.sql;

import static dev.lockstep.transaction.sql.ColumnTracer.findEnd;
import static dev.lockstep.transaction.sql.ColumnTracer.getContent;
import static dev.lockstep.transaction.sql.ColumnTracer.isAt;
import static dev.lockstep.transaction.sql.ColumnTracer.skip;
import static dev.lockstep.transaction.sql.ColumnTracer.split;
import static java.util.function.Predicate.not;

import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of an expression from which its value can come. A subscript and the condition of a CASE
 * or an IF only choose a value, so they belong to no part.
 *
 * @param operands the expression without the content of the other parts
 * @param containers the elements of each struct, map, row and list; a list with other elements
 *     omits its exact literals
 */
record ValueParts(
    List<Token> operands, List<List<Token>> subqueries, List<List<List<Token>>> containers) {
  static ValueParts splitExpression(List<Token> tokens) {
    ValueParts parts = new ValueParts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    int index = 0;
    while (index < tokens.size()) {
      parts.operands.add(tokens.get(index));
      index = parts.readNestedPart(tokens, index);
    }
    return parts;
  }

  /**
   * Records any part that the token at {@code index} opens, and returns the next operand's index.
   */
  private int readNestedPart(List<Token> tokens, int index) {
    if (isAt(tokens, index, "CASE", "WHEN")) {
      return findThen(tokens, index + 1);
    }
    if (tokens.get(index).getNestingChange() <= 0) {
      return index + 1;
    }
    List<Token> content = getContent(tokens, index);
    if (isAt(tokens, index, "(") && isAt(content, 0, "SELECT", "FROM", "WITH")) {
      subqueries.add(content);
    } else if (isAt(tokens, index, "{")) {
      // A field starts with its name and a colon.
      containers.add(split(content, ",").stream().map(field -> skip(field, 2)).toList());
    } else if (isAt(tokens, index, "[")) {
      if (index == 0 || !ValueOrigins.endsOperand(tokens.get(index - 1))) {
        List<List<Token>> elements = split(content, ",");
        List<List<Token>> inexact = elements.stream().filter(not(ValueParts::isExact)).toList();
        containers.add(inexact.isEmpty() ? elements : inexact);
      }
    } else if (isAt(tokens, index - 1, "IF")) {
      return index + 1 + split(content, ",").getFirst().size();
    } else if (isRow(tokens, index, content)) {
      containers.add(split(content, ","));
    } else {
      return index + 1;
    }
    return index + 1 + content.size();
  }

  /** Returns whether {@code element} is NULL or a small integer, which rounding does not change. */
  private static boolean isExact(List<Token> element) {
    List<Token> unsigned = skip(element, isAt(element, 0, "-") ? 1 : 0);
    return unsigned.size() == 1 && unsigned.getFirst().text().matches("(?i)null|\\d{1,7}");
  }

  private static boolean isRow(List<Token> tokens, int index, List<Token> content) {
    return (index == 0 || !tokens.get(index - 1).isIdentifier()) && split(content, ",").size() > 1;
  }

  /** Returns the index of the THEN that ends the condition at {@code startIndex}. */
  private static int findThen(List<Token> tokens, int startIndex) {
    int index = startIndex;
    for (int caseDepth = 0; index < tokens.size(); index = findEnd(tokens, index)) {
      if (caseDepth == 0 && isAt(tokens, index, "THEN")) {
        return index;
      }
      caseDepth += isAt(tokens, index, "CASE") ? 1 : isAt(tokens, index, "END") ? -1 : 0;
    }
    return startIndex;
  }
}
