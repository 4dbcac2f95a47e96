package dev.lockstep.query.predicate;

import dev.lockstep.sql.lexer.Token;
import java.util.Optional;

/** A comparison operator. */
enum Operator {
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL;

  static Optional<Operator> findByToken(Token token) {
    return Optional.ofNullable(
        switch (token.text()) {
          case "=", "==" -> EQUAL;
          case "<>", "!=" -> NOT_EQUAL;
          case "<" -> LESS;
          case "<=" -> LESS_OR_EQUAL;
          case ">" -> GREATER;
          case ">=" -> GREATER_OR_EQUAL;
          default -> null;
        });
  }

  Operator negate() {
    return switch (this) {
      case EQUAL -> NOT_EQUAL;
      case NOT_EQUAL -> EQUAL;
      case LESS -> GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> GREATER;
      case GREATER -> LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> LESS;
    };
  }

  Operator swapOperands() {
    return switch (this) {
      case EQUAL, NOT_EQUAL -> this;
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
    };
  }
}
