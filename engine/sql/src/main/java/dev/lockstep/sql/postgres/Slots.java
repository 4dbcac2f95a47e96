package dev.lockstep.sql.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The placeholders of a translation that serves many values of its parameters.
 *
 * <p>A slot is a constant whose SQL is a placeholder. Its value is reachable only through {@link
 * Expression#findConstant}, which records that the translation depends on it. So a rule that knows
 * nothing of slots can make a statement slower, but not wrong.
 */
public final class Slots {
  /** Surrounds the index of a slot, whose sign tells it from a marker of {@link TypeProbe}. */
  static final char DELIMITER = '\0';

  /** Converts one constant to another. Equal conversions of a slot share their result. */
  public interface Conversion {
    Expression convertConstant(Context context, Expression constant);
  }

  /**
   * How a slot gets its value.
   *
   * @param inputIndex an earlier slot, or a parameter if {@code conversion} is null
   */
  record Definition(
      int inputIndex, SqlType inputType, @Nullable Conversion conversion, SqlType type) {}

  /** Supplies the text of a constant. */
  public final class Slot implements Supplier<String> {
    private final int index;
    private final int parameterIndex;
    private final Expression sample;

    private Slot(int index, int parameterIndex, Expression sample) {
      this.index = index;
      this.parameterIndex = parameterIndex;
      this.sample = sample;
    }

    @Override
    public String get() {
      readIndexes.add(parameterIndex);
      return sample.findConstant().orElseThrow();
    }

    /** Returns the SQL of one value, for a use whose result is the same for all values. */
    String getSampleSql() {
      return sample.getSql();
    }

    /** Returns the slot for the converted value, or empty if that is no plain constant. */
    public Optional<Expression> convertSlot(Context context, SqlType type, Conversion conversion) {
      Expression result = conversion.convertConstant(context, sample.withType(type));
      return fitsSlot(result)
          ? Optional.of(
              addSlot(
                  new Definition(index, type, conversion, result.getType()),
                  parameterIndex,
                  result))
          : Optional.empty();
    }
  }

  private final List<Definition> definitions = new ArrayList<>();
  private final Map<Definition, Integer> indexes = new HashMap<>();
  private final Set<Integer> readIndexes = new HashSet<>();

  /** Returns whether {@code value} is a constant that rules know only by its SQL, type and text. */
  static boolean fitsSlot(Expression value) {
    return value.isConstant()
        && value.getElements().isEmpty()
        && value.getKind() != SqlType.Kind.ARRAY
        && value.getKind() != SqlType.Kind.BOOLEAN;
  }

  Expression addParameter(int index, Expression value) {
    return addSlot(new Definition(index, value.getType(), null, value.getType()), index, value);
  }

  private Expression addSlot(Definition definition, int parameterIndex, Expression sample) {
    int index = indexes.computeIfAbsent(definition, _ -> definitions.size());
    if (index == definitions.size()) {
      definitions.add(definition);
    }
    return Expression.ofSlot(
        DELIMITER + "+" + index + DELIMITER,
        definition.type(),
        new Slot(index, parameterIndex, sample));
  }

  List<Definition> getDefinitions() {
    return List.copyOf(definitions);
  }

  /** Returns the parameters whose values a rule has read. */
  Set<Integer> getReadIndexes() {
    return Set.copyOf(readIndexes);
  }
}
