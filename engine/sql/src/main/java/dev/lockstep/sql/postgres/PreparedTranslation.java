package dev.lockstep.sql.postgres;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The translation of a query, with {@link Slots} for its parameters. These include the literals of
 * its {@link QueryShape}. Immutable.
 */
public final class PreparedTranslation {
  private final Translation template;
  private final List<Slots.Definition> definitions;
  private final Set<Integer> fixedIndexes;

  /** Alternates between SQL and the index of a slot. */
  private final List<String> parts;

  PreparedTranslation(
      Translation template, List<Slots.Definition> definitions, Set<Integer> fixedIndexes) {
    this.template = template;
    this.definitions = definitions;
    this.fixedIndexes = Set.copyOf(fixedIndexes);
    this.parts = Splitter.on(Slots.DELIMITER).splitToList(template.sql());
  }

  /**
   * Returns a key that is equal for two lists of {@code parameters} only if one translation with
   * {@code fixedIndexes} serves both.
   */
  public static List<Object> createKey(List<Expression> parameters, Set<Integer> fixedIndexes) {
    List<Object> key = new ArrayList<>();
    for (int index = 0; index < parameters.size(); index++) {
      Expression value = parameters.get(index);
      key.add(value.getType());
      if (fixedIndexes.contains(index) || !Slots.fitsSlot(value)) {
        key.add(value.getSql());
        key.add(value.findConstant().orElse(""));
      }
    }
    return key;
  }

  /** Returns the 0-based indexes of the parameters on whose values the translation depends. */
  public Set<Integer> getFixedIndexes() {
    return fixedIndexes;
  }

  /** Returns the translation with a placeholder for each slot. */
  public Translation getTemplate() {
    return template;
  }

  /** Returns empty if a value converts to another type than the value that was translated. */
  Optional<Translation> bindParameters(Context context, List<Expression> parameters) {
    List<Expression> values = new ArrayList<>(definitions.size());
    for (Slots.Definition slot : definitions) {
      Slots.Conversion conversion = slot.conversion();
      Expression value =
          conversion == null
              ? parameters.get(slot.inputIndex())
              : conversion.convertConstant(
                  context, values.get(slot.inputIndex()).withType(slot.inputType()));
      if (!Slots.fitsSlot(value) || !value.getType().equals(slot.type())) {
        return Optional.empty();
      }
      values.add(value);
    }
    StringBuilder sql = new StringBuilder(parts.getFirst());
    for (int index = 1; index < parts.size(); index += 2) {
      sql.append(values.get(Integer.parseInt(parts.get(index)))).append(parts.get(index + 1));
    }
    return Optional.of(
        new Translation(
            sql.toString(),
            template.parameterTypes(),
            template.outputs(),
            template.sessionInputs()));
  }
}
