package dev.lockstep.kafka;

import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.client.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;

/** The oldest entries of a buffer, which one commit covers. Immutable. */
final class Batch {
  static final int MAX_RECORD_COUNT = 50_000;
  static final int MAX_BYTES = 8 << 20;

  /** With the deletes and the positions, this stays below the operation limit of a commit. */
  private static final int MAX_TABLE_COUNT = 1_000;

  /** The positions of a partition take up to six operations. */
  static final int MAX_PARTITION_COUNT = 1_000;

  private static final int MAX_KEYS_PER_DELETE = 1_000;

  private final Map<TargetTable, List<TableWrite>> writesByTable = new LinkedHashMap<>();
  private final Map<TopicPartition, Long> nextOffsets = new HashMap<>();
  private final List<String> addColumnStatements = new ArrayList<>();
  private final List<Future<?>> acknowledgements = new ArrayList<>();

  private int entryCount;
  private int recordCount;
  private int recordGroupCount;
  private long byteCount;

  /**
   * Takes whole groups, with up to {@code maxRecordCount} encoded records unless the first has
   * more. A record that adds columns is the last, because later ones were encoded without the types
   * of those columns. If its group has others, the batch only adds the columns.
   *
   * @param groupEnds see {@link TransactionGroups#findGroupEnd}
   * @throws DataException if the first group fails the task
   */
  Batch(List<BufferEntry> buffer, IntUnaryOperator groupEnds, int maxRecordCount) {
    for (int end = groupEnds.applyAsInt(0); end > 0; end = groupEnds.applyAsInt(end)) {
      if (!tryAddGroup(buffer.subList(entryCount, end), maxRecordCount)) {
        break;
      }
    }
  }

  private boolean tryAddGroup(List<BufferEntry> group, int maxRecordCount) {
    int groupRecordCount = 0;
    BufferEntry.Encoded columnAdder = null;
    for (BufferEntry entry : group) {
      Optional<DataException> error = entry.findError();
      if (error.isPresent() && entryCount == 0) {
        throw error.get();
      }
      if (error.isPresent()
          || (nextOffsets.size() >= MAX_PARTITION_COUNT
              && !nextOffsets.containsKey(entry.partition()))) {
        return false;
      }
      if (entry.content() instanceof BufferEntry.Encoded encoded) {
        groupRecordCount++;
        if (columnAdder == null && !encoded.addColumnStatements().isEmpty()) {
          columnAdder = encoded;
        }
      }
    }
    if (groupRecordCount > 0
        && recordCount > 0
        && (recordCount + groupRecordCount > maxRecordCount
            || byteCount >= MAX_BYTES
            || writesByTable.size() >= MAX_TABLE_COUNT
            || addsColumns())) {
      return false;
    }
    if (columnAdder != null && groupRecordCount > 1 && entryCount > 0) {
      return false;
    }
    if (columnAdder != null) {
      addColumnStatements.addAll(columnAdder.addColumnStatements());
      if (groupRecordCount > 1) {
        writesByTable.putIfAbsent(columnAdder.writes().get(0).table(), new ArrayList<>());
        return false;
      }
    }
    group.forEach(this::addEntry);
    recordCount += groupRecordCount;
    recordGroupCount += groupRecordCount > 0 ? 1 : 0;
    return true;
  }

  private void addEntry(BufferEntry entry) {
    if (entry.content() instanceof BufferEntry.Encoded encoded) {
      for (TableWrite write : encoded.writes()) {
        writesByTable.computeIfAbsent(write.table(), absentKey -> new ArrayList<>()).add(write);
      }
    } else if (entry.content() instanceof BufferEntry.Reported reported) {
      acknowledgements.add(reported.acknowledgement());
    }
    nextOffsets.put(entry.partition(), entry.nextOffset());
    byteCount += entry.estimateBytes();
    entryCount++;
  }

  /** Returns whether the dead-letter queue has stored all invalid records of this batch. */
  boolean awaitDeadLetters() {
    return acknowledgements.stream().map(FutureResults::awaitFailure).allMatch(Optional::isEmpty);
  }

  /** Returns the operations on tables. */
  Changes createChanges() {
    Changes changes = new Changes();
    // A node would accept some rows of an outdated definition, such as one that omits a new column.
    getTables()
        .forEach(table -> changes.checkSchema(table.getName().toSql(), table.getDescription()));
    addColumnStatements.forEach(changes::executeSql);
    writesByTable.forEach((table, writes) -> addWrites(table, writes, changes));
    return changes;
  }

  /**
   * Writes the rows that precede the last tombstone of their key, so that a node validates them,
   * then deletes, and then writes the other rows. That equals applying {@code writes} in order,
   * also with LATEST BY.
   */
  private static void addWrites(TargetTable table, List<TableWrite> writes, Changes changes) {
    Set<List<Object>> deletedKeys = new HashSet<>();
    List<RawValue> rows = new ArrayList<>(writes.size());
    List<RawValue> deletedRows = new ArrayList<>();
    for (TableWrite write : Lists.reverse(writes)) {
      if (write.row() == null) {
        deletedKeys.add(write.key());
      } else {
        (deletedKeys.contains(write.key()) ? deletedRows : rows).add(new RawValue(write.row()));
      }
    }
    if (!deletedRows.isEmpty()) {
      changes.upsertRows(table.getName().toSql(), Lists.reverse(deletedRows));
    }
    Iterables.partition(deletedKeys, MAX_KEYS_PER_DELETE)
        .forEach(keys -> addDelete(table, keys, changes));
    if (rows.isEmpty()) {
      return;
    }
    if (table.getKeyColumns().isEmpty()) {
      changes.appendRows(table.getName().toSql(), Lists.reverse(rows));
    } else {
      changes.upsertRows(table.getName().toSql(), Lists.reverse(rows));
    }
  }

  /** The condition has a form that a node can store, so the delete reads no row. */
  private static void addDelete(TargetTable table, List<List<Object>> keys, Changes changes) {
    List<String> columns =
        table.getKeyColumns().stream()
            .map(column -> TableName.quoteIdentifier(column.name()))
            .toList();
    int lastIndex = columns.size() - 1;
    List<Object> parameters = new ArrayList<>();
    List<String> terms = new ArrayList<>();
    for (var group :
        keys.stream().collect(Collectors.groupingBy(key -> key.subList(0, lastIndex))).entrySet()) {
      List<String> tests = new ArrayList<>();
      for (int index = 0; index < lastIndex; index++) {
        tests.add(columns.get(index) + " = " + addParameter(group.getKey().get(index), parameters));
      }
      List<String> placeholders = new ArrayList<>();
      group
          .getValue()
          .forEach(key -> placeholders.add(addParameter(key.get(lastIndex), parameters)));
      tests.add(columns.get(lastIndex) + " IN (" + String.join(", ", placeholders) + ")");
      terms.add(String.join(" AND ", tests));
    }
    changes.executeSql(
        "DELETE FROM " + table.getName().toSql() + " WHERE " + String.join(" OR ", terms),
        parameters.toArray());
  }

  private static String addParameter(Object value, List<Object> parameters) {
    parameters.add(value instanceof ByteBuffer bytes ? ConnectValues.copyBytes(bytes) : value);
    return "$" + parameters.size();
  }

  Set<TargetTable> getTables() {
    return writesByTable.keySet();
  }

  Map<TopicPartition, Long> getNextOffsets() {
    return nextOffsets;
  }

  boolean addsColumns() {
    return !addColumnStatements.isEmpty();
  }

  boolean isEmpty() {
    return entryCount == 0 && !addsColumns();
  }

  /** Returns whether a smaller batch could have some of these records. */
  boolean isDivisible() {
    return recordGroupCount > 1;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getRecordCount() {
    return recordCount;
  }

  long getByteCount() {
    return byteCount;
  }
}
