package dev.lockstep.postgres.session;

import dev.lockstep.sql.postgres.Expression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of a parameter in a Bind message.
 *
 * @param untypedText what the client sent, if that is text and it has declared no type for it
 */
record Parameter(@Nullable Object value, @Nullable String untypedText) {
  static final Parameter NULL = new Parameter(null, null);

  /**
   * Returns {@code value} for a fingerprint: a number that no SQL literal can hold becomes text.
   */
  static @Nullable Object replaceLongNumbers(@Nullable Object value) {
    return switch (value) {
      case BigDecimal number when Expression.ofNumericParameter(number).getType().isUnscaled() ->
          number.toString();
      case List<?> elements -> {
        List<@Nullable Object> replaced = new ArrayList<>();
        elements.forEach(element -> replaced.add(replaceLongNumbers(element)));
        yield replaced;
      }
      case null, default -> value;
    };
  }
}
