package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.client.TableDescription;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** The definition of a table, indexed by column name. Immutable. */
final class TargetTable {
  /**
   * A column and its SQL type.
   *
   * @param keyIndex its index in the primary key, or -1
   */
  record Column(String name, String type, int keyIndex) {}

  private final TableName name;
  private final TableDescription description;
  private final Map<String, Column> columnsByLowerCaseName = new HashMap<>();
  private final List<Column> keyColumns;

  TargetTable(TableName name, TableDescription description) {
    this.name = name;
    this.description = description;
    for (TableDescription.Column column : description.columns()) {
      columnsByLowerCaseName.put(
          Ascii.toLowerCase(column.name()),
          new Column(
              column.name(), column.type(), description.primaryKey().indexOf(column.name())));
    }
    keyColumns =
        description.primaryKey().stream().map(key -> requireNonNull(findColumn(key))).toList();
  }

  @Nullable Column findColumn(String fieldName) {
    Column column = columnsByLowerCaseName.get(fieldName);
    return column != null ? column : columnsByLowerCaseName.get(Ascii.toLowerCase(fieldName));
  }

  /** Returns whether a file's struct {@code name} loads into columns such as {@code name_id}. */
  boolean hasFieldColumns(String name) {
    String prefix = Ascii.toLowerCase(name);
    return columnsByLowerCaseName.keySet().stream()
        .anyMatch(column -> column.startsWith(prefix + "_") || column.startsWith(prefix + "."));
  }

  TableDescription getDescription() {
    return description;
  }

  TableName getName() {
    return name;
  }

  /** Throws {@link RetriableException} if the latest definition differs. */
  void checkUnchanged(LockstepHttpClient client) {
    if (!client.describeTable(name.dataset(), name.table()).equals(description)) {
      throw new RetriableException("the definition of table %s has changed".formatted(name));
    }
  }

  List<Column> getKeyColumns() {
    return keyColumns;
  }

  @Override
  public String toString() {
    return name.toString();
  }
}
