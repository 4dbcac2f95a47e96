package dev.lockstep.sql;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A column of a result.
 *
 * @param type the SQL spelling, such as {@code TIMESTAMPTZ}, {@code DECIMAL(18,2)}, {@code HUGEINT}
 *     or {@code INTEGER[]}
 */
public record ResultColumn(String name, String type) {
  private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d+), ?(\\d+)\\)");

  public static List<ResultColumn> listColumns(TableSchema schema) {
    return schema.declaredColumns().stream()
        .map(column -> new ResultColumn(column.name(), column.type().toString()))
        .toList();
  }

  /** Returns the type as a column type, or empty if tables cannot store it. */
  public Optional<ColumnType> findColumnType() {
    Matcher decimal = DECIMAL.matcher(type);
    if (decimal.matches()) {
      return Optional.of(
          ColumnType.ofDecimal(
              Integer.parseInt(requireNonNull(decimal.group(1))),
              Integer.parseInt(requireNonNull(decimal.group(2)))));
    }
    return TypeKind.SCALARS.stream()
        .filter(kind -> kind != TypeKind.DECIMAL && kind.name().equals(type))
        .findFirst()
        .map(ColumnType::of);
  }
}
