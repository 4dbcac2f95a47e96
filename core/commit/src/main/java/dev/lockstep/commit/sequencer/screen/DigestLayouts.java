package dev.lockstep.commit.sequencer.screen;

import dev.lockstep.commit.request.DigestLayout;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Chooses the columns of each table that later reads will probably use. Thread-safe. */
public final class DigestLayouts {
  private static final int MAX_COLUMN_COUNT = 3;
  private static final int MAX_TABLE_COUNT = 100_000;
  private static final Set<TypeKind> TIME_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private final Map<Long, DigestLayout> layoutsByTableId = new ConcurrentHashMap<>();

  /** Returns null for an unknown table that {@code published} lacks. */
  @Nullable DigestLayout findLayout(Snapshot published, TableTarget target) {
    DigestLayout known = layoutsByTableId.get(target.tableId());
    if (known != null) {
      return known;
    }
    Optional<Table> table =
        published.findTable(target.name()).filter(found -> found.getId() == target.tableId());
    if (table.isEmpty()) {
      return null;
    }
    if (layoutsByTableId.size() > MAX_TABLE_COUNT) {
      layoutsByTableId.clear();
    }
    DigestLayout layout = createLayout(table.get().getSchema());
    layoutsByTableId.put(target.tableId(), layout);
    return layout;
  }

  /** No change of a schema affects its primary key. */
  static DigestLayout createLayout(TableSchema schema) {
    List<Integer> timeIds =
        schema.columns().stream()
            .filter(column -> TIME_KINDS.contains(column.type().kind()))
            .map(Column::id)
            .toList();
    return DigestLayout.of(
        selectFirstIds(
            schema.hasPrimaryKey()
                ? List.of(schema.primaryKey())
                : List.of(schema.clustering(), List.of(schema.columns().getFirst().id()), timeIds)),
        schema.primaryKey());
  }

  /** Moves the columns of {@code read} to the front, unless it has values of the hashed one. */
  void adaptLayout(DigestLayout current, ReadDigest read) {
    if (read.hasValueSet(current.getHashedColumnId())) {
      return;
    }
    List<Integer> readIds = read.getColumnIds().stream().sorted().toList();
    int hashedId =
        readIds.stream().filter(read::hasValueSet).findFirst().orElse(current.getHashedColumnId());
    List<Integer> columnIds =
        selectFirstIds(List.of(List.of(hashedId), readIds, current.columnIds()));
    if (!columnIds.equals(current.columnIds())) {
      layoutsByTableId.put(read.getTableId(), DigestLayout.of(columnIds, current.primaryKey()));
    }
  }

  private static List<Integer> selectFirstIds(List<List<Integer>> preferences) {
    return preferences.stream().flatMap(List::stream).distinct().limit(MAX_COLUMN_COUNT).toList();
  }
}
