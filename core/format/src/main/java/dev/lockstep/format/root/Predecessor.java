package dev.lockstep.format.root;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Maps the columns of a table to those of its old versions, or of a table that it replaced. Names
 * cannot do that, since an old version may have given a column's name to another column.
 *
 * @param lastColumnId the successor's columns with greater ids have no counterpart
 * @param changedColumnIds the id of the counterpart, or 0 for none, by the id of each column of the
 *     successor for which the two differ
 */
public record Predecessor(long tableId, int lastColumnId, Map<Integer, Integer> changedColumnIds) {
  private static final int NO_COLUMN = 0;

  public Predecessor {
    changedColumnIds = ImmutableSortedMap.copyOf(changedColumnIds);
  }

  static Predecessor createIdentity(long tableId) {
    return new Predecessor(tableId, Integer.MAX_VALUE, ImmutableSortedMap.of());
  }

  /** Returns the column of {@code schema} that became {@code name} in {@code successorSchema}. */
  public Optional<Column> findColumn(TableSchema schema, TableSchema successorSchema, String name) {
    return schema.findColumn(getColumnId(successorSchema, name));
  }

  /**
   * Returns this mapping for the table that replaces the successor. Their columns match by name.
   */
  Predecessor replaceSuccessor(TableSchema oldSchema, TableSchema newSchema) {
    Map<Integer, Integer> changedIds = new HashMap<>();
    for (Column column : newSchema.columns()) {
      int id = getColumnId(oldSchema, column.name());
      if (id != column.id()) {
        changedIds.put(column.id(), id);
      }
    }
    return new Predecessor(tableId, Collections.max(newSchema.getColumnIds()), changedIds);
  }

  private int getColumnId(TableSchema successorSchema, String name) {
    int id = successorSchema.findColumn(name).map(Column::id).orElse(NO_COLUMN);
    return id > lastColumnId ? NO_COLUMN : changedColumnIds.getOrDefault(id, id);
  }

  RootProtos.Predecessor toProto() {
    return RootProtos.Predecessor.newBuilder()
        .setTableId(tableId)
        .setLastColumnId(lastColumnId)
        .addAllSuccessorColumnIds(changedColumnIds.keySet())
        .addAllColumnIds(changedColumnIds.values())
        .build();
  }

  static Predecessor fromProto(RootProtos.Predecessor proto) {
    return new Predecessor(
        proto.getTableId(),
        proto.getLastColumnId(),
        IntStream.range(0, proto.getColumnIdsCount())
            .boxed()
            .collect(Collectors.toMap(proto::getSuccessorColumnIds, proto::getColumnIds)));
  }
}
