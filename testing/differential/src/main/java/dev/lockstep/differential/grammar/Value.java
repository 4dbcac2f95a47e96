package dev.lockstep.differential.grammar;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A constant. {@code text} is hexadecimal for a BLOB, and null for NULL. */
record Value(ColumnType type, @Nullable String text) {
  /** Returns a SQL expression of exactly this type. */
  String toTypedSql() {
    return (text == null ? "NULL" : quoteText(text)) + "::" + type.getSql();
  }

  /** Returns the literal as users write it, which takes its type from its context. */
  String toLiteral() {
    if (text == null) {
      return "NULL";
    }
    return switch (type.getFamily()) {
      case INTEGER, DECIMAL, BOOLEAN -> text;
      case FLOAT -> toJson().isNumber() ? text : toTypedSql();
      default -> quoteText(text);
    };
  }

  /** Returns the form that the HTTP API takes in rows and parameters. */
  JsonNode toJson() {
    if (text == null) {
      return NullNode.getInstance();
    }
    return switch (type.getFamily()) {
      case BOOLEAN -> BooleanNode.valueOf(Boolean.parseBoolean(text));
      case INTEGER -> LongNode.valueOf(Long.parseLong(text));
      case FLOAT -> {
        double number = Double.parseDouble(text);
        yield Double.isFinite(number) ? DoubleNode.valueOf(number) : TextNode.valueOf(text);
      }
      case BLOB ->
          TextNode.valueOf(Base64.getEncoder().encodeToString(HexFormat.of().parseHex(text)));
      default -> TextNode.valueOf(text);
    };
  }

  private String quoteText(String content) {
    return "'"
        + (type == ColumnType.BLOB
            ? content.replaceAll("..", "\\\\x$0")
            : content.replace("'", "''"))
        + "'";
  }
}
