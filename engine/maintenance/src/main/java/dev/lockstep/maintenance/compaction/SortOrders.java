package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.predicate.PolicyCondition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Chooses the order of rewritten rows. Without clustering or a primary key, a column such as a
 * tenant comes before the time. See journal/compaction-convergence.md. Thread-safe.
 */
final class SortOrders {
  private static final Set<TypeKind> INTEGER_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
  private static final int MIN_ROWS_PER_VALUE = 8;

  /** The order of fewer rows is not worth a call to a replica for each merge. */
  private static final int MIN_REFRESH_ROW_COUNT = 4_096;

  private final Function<Table, OptionalInt> localFinder;
  private final Function<Table, OptionalInt> replicaFinder;
  private final Cache<Long, OptionalInt> replicaAnswers =
      Caffeine.newBuilder()
          .maximumSize(100_000)
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofMinutes(5))
          .build();

  /** By table id. Merged files no longer show how their commits were partitioned. */
  private final Cache<Long, Integer> partitionColumnIds =
      Caffeine.newBuilder().maximumSize(100_000).expireAfterWrite(Duration.ofDays(1)).build();

  /**
   * The finders return {@link dev.lockstep.query.QueryEngine#findLookupColumn} of this node and of
   * a replica.
   */
  SortOrders(Function<Table, OptionalInt> localFinder, Function<Table, OptionalInt> replicaFinder) {
    this.localFinder = localFinder;
    this.replicaFinder = replicaFinder;
  }

  List<Column> chooseColumns(Snapshot snapshot, Table table, List<FileEntry> inputs) {
    TableSchema schema = table.getSchema();
    if (!schema.clustering().isEmpty() || schema.hasPrimaryKey()) {
      return schema.getSortColumns();
    }
    OptionalInt lookupId = findLookupColumn(table, inputs);
    Optional<Integer> firstId =
        lookupId.isPresent()
            ? Optional.of(lookupId.getAsInt())
            : PolicyCondition.findClaimColumnId(snapshot, table)
                .or(() -> findPartitionColumn(table, inputs));
    return Stream.concat(
            firstId.flatMap(schema::findColumn).stream(), schema.getSortColumns().stream())
        .distinct()
        .toList();
  }

  /** Returns the order of an unkeyed table's history, if its first column can divide the files. */
  Optional<List<Column>> findTierOrder(Snapshot snapshot, Table table) {
    return Optional.of(chooseColumns(snapshot, table, List.of()))
        .filter(
            columns ->
                !columns.isEmpty() && KeyCells.supportsType(columns.getFirst().type().kind()));
  }

  private OptionalInt findLookupColumn(Table table, List<FileEntry> inputs) {
    OptionalInt local = localFinder.apply(table);
    if (local.isPresent()) {
      return local;
    }
    OptionalInt answer = replicaAnswers.getIfPresent(table.getId());
    if (answer == null || FileWeights.sumRowCounts(inputs) >= MIN_REFRESH_ROW_COUNT) {
      answer = replicaFinder.apply(table);
      replicaAnswers.put(table.getId(), answer);
    }
    return answer;
  }

  /** Finds a column that prunes the commits' files, which an order by time alone would undo. */
  private Optional<Integer> findPartitionColumn(Table table, List<FileEntry> inputs) {
    List<DataFile> files =
        inputs.stream().filter(input -> !input.isCompacted()).map(FileWeights::getFile).toList();
    if (partitionColumnIds.getIfPresent(table.getId()) == null) {
      table.getSchema().columns().stream()
          .filter(column -> partitionsFiles(column, files))
          .findFirst()
          .ifPresent(column -> partitionColumnIds.put(table.getId(), column.id()));
    }
    return Optional.ofNullable(partitionColumnIds.getIfPresent(table.getId()));
  }

  /** Returns whether most files repeat a few values, and have on average at most half of all. */
  private static boolean partitionsFiles(Column column, List<DataFile> files) {
    Set<Value> distinctValues = new HashSet<>();
    long valueCount = 0;
    int fileCount = 0;
    for (DataFile file : files) {
      ColumnBounds bounds = file.bounds().decodeColumn(column.id());
      List<Value> values = bounds == null ? List.of() : listValues(bounds, column.type().kind());
      if (!values.isEmpty() && file.rowCount() >= (long) MIN_ROWS_PER_VALUE * values.size()) {
        distinctValues.addAll(values);
        valueCount += values.size();
        fileCount++;
      }
    }
    return 2 * fileCount > files.size()
        && (long) distinctValues.size() * fileCount >= 2 * valueCount;
  }

  /** Returns no value if there may be many, or if {@code kind} is no type of identifiers. */
  private static List<Value> listValues(ColumnBounds bounds, TypeKind kind) {
    Value min = bounds.min();
    Value max = bounds.max();
    boolean isInteger = INTEGER_KINDS.contains(kind);
    if (min == null
        || max == null
        || !(isInteger || kind == TypeKind.VARCHAR || kind == TypeKind.UUID)) {
      return List.of();
    }
    if (min.equals(max)) {
      return List.of(min);
    }
    boolean isShortRange =
        isInteger
            && Long.compareUnsigned(max.toLong() - min.toLong(), ColumnBounds.MAX_VALUE_COUNT) < 0;
    return bounds.values().isEmpty() && isShortRange
        ? LongStream.rangeClosed(min.toLong(), max.toLong()).mapToObj(Value::ofLong).toList()
        : bounds.values();
  }
}
