package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.ViewAggregator;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.table.LiveRowScan;
import dev.lockstep.scan.table.ShardPartials;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.RowCollector;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next {@link GroupChunk}s of a view. Only the chunks that change are copied, and no
 * merge has more than one chunk's groups. Not thread-safe.
 */
final class GroupEditor {
  /** A larger chunk is divided. */
  private static final int MAX_CHUNK_GROUP_COUNT = 1 << 16;

  /** Bounds the memory of one aggregation, whose input may have only distinct groups. */
  private static final int MAX_AGGREGATED_ROW_COUNT = 1 << 18;

  /** No file has these groups, so the location is never read. */
  private static final FileLocation NO_LOCATION = new FileLocation("resident", 0, 1, 0, null);

  private final ResidentEnvironment environment;
  private final ScanContext context;
  private final Table table;
  private final ViewAggregator aggregator;
  private final TableSchema schema;
  private final int keyColumnId;
  private final Filter retained;
  private final long maxByteCount;
  private final List<Batch> pendingGroups = new ArrayList<>();
  private List<GroupChunk> chunks;

  /**
   * Creates an editor.
   *
   * @param chunks none for a view without groups
   * @param retained merges drop the other groups
   */
  GroupEditor(
      ResidentEnvironment environment,
      ScanContext context,
      Table table,
      ViewAggregator aggregator,
      int keyColumnId,
      List<GroupChunk> chunks,
      Filter retained,
      long maxByteCount) {
    this.environment = environment;
    this.context = context;
    this.table = table;
    this.aggregator = aggregator;
    this.schema = aggregator.getGroupSchema();
    this.keyColumnId = keyColumnId;
    this.retained = retained;
    this.maxByteCount = maxByteCount;
    this.chunks = chunks.isEmpty() ? List.of(createChunk(KeyRange.ALL, List.of())) : chunks;
  }

  static long countBytes(List<GroupChunk> chunks) {
    return chunks.stream()
        .flatMap(chunk -> chunk.levels().stream())
        .mapToLong(FileHandle::countDecodedBytes)
        .sum();
  }

  /** Removes the groups whose key satisfies {@code keys}. Call it before adding any. */
  void removeKeys(Filter keys) {
    Filter kept = Filter.and(List.of(retained, keys.negate()));
    List<GroupChunk> edited = new ArrayList<>();
    for (GroupChunk chunk : chunks) {
      if (chunk.filter().mayOverlap(keys)) {
        addChunks(chunk.keys(), mergeLevels(chunk.levels(), kept, List.of()), edited);
      } else {
        edited.add(chunk);
      }
    }
    chunks = edited;
  }

  /** Adds {@code rows}, which have the view's source columns, and closes them. */
  void addRows(BatchSource rows) {
    addParts(rows, part -> aggregator.aggregateRows(context, part));
  }

  /** Adds {@code groups}, and closes them. */
  void addGroups(BatchSource groups) {
    addParts(groups, part -> aggregator.mergeGroups(context, part, keyColumnId));
  }

  private void addParts(BatchSource source, Function<BatchSource, Batch> aggregation) {
    try (source) {
      for (Part part = new Part(source); !part.hasSourceEnded; part.rowCount = 0) {
        pendingGroups.add(aggregation.apply(part));
        if (pendingGroups.stream().mapToInt(Batch::rowCount).sum() > MAX_CHUNK_GROUP_COUNT) {
          flushGroups();
        }
      }
    }
  }

  /** The next rows of a source, up to about {@link #MAX_AGGREGATED_ROW_COUNT}. */
  private static final class Part implements BatchSource {
    private final BatchSource source;
    int rowCount;
    boolean hasSourceEnded;

    Part(BatchSource source) {
      this.source = source;
    }

    @Override
    public @Nullable Batch readBatch() {
      if (hasSourceEnded || rowCount >= MAX_AGGREGATED_ROW_COUNT) {
        return null;
      }
      Batch batch = source.readBatch();
      hasSourceEnded = batch == null;
      rowCount += batch == null ? 0 : batch.rowCount();
      return batch;
    }

    @Override
    public void close() {}
  }

  List<GroupChunk> finishChunks() {
    flushGroups();
    return List.copyOf(chunks);
  }

  private void flushGroups() {
    Batch groups = mergeLevels(List.of(), retained, pendingGroups);
    pendingGroups.clear();
    List<Batch> parts = divideGroups(groups, Lists.transform(chunks, GroupChunk::keys));
    List<GroupChunk> edited = new ArrayList<>();
    for (int index = 0; index < chunks.size(); index++) {
      addLevel(chunks.get(index), parts.get(index), edited);
    }
    chunks = edited;
    checkState(
        countBytes(chunks) <= maxByteCount, "the groups exceed maxByteCount=%s", maxByteCount);
  }

  private void addLevel(GroupChunk chunk, Batch groups, List<GroupChunk> target) {
    if (groups.rowCount() == 0) {
      target.add(chunk);
      return;
    }
    List<FileHandle> levels = chunk.levels();
    int keptCount = levels.size();
    long rowCount = groups.rowCount();
    while (keptCount > 0 && levels.get(keptCount - 1).getFile().rowCount() <= 2 * rowCount) {
      rowCount += levels.get(--keptCount).getFile().rowCount();
    }
    Batch level =
        keptCount == levels.size()
            ? groups
            : mergeLevels(levels.subList(keptCount, levels.size()), retained, List.of(groups));
    if (keptCount == 0) {
      addChunks(chunk.keys(), level, target);
    } else {
      List<FileHandle> newLevels = new ArrayList<>(levels.subList(0, keptCount));
      newLevels.add(encodeLevel(level));
      target.add(createChunk(chunk.keys(), newLevels));
    }
  }

  /** Adds chunks that cover {@code keys}, and have {@code groups} in a single level. */
  private void addChunks(KeyRange keys, Batch groups, List<GroupChunk> target) {
    Value median =
        groups.rowCount() > MAX_CHUNK_GROUP_COUNT
            ? encodeKey(getKeys(groups).getValue(groups.rowCount() / 2))
            : null;
    if (median != null && !median.equals(keys.lower())) {
      List<KeyRange> halves =
          List.of(new KeyRange(keys.lower(), median), new KeyRange(median, keys.upper()));
      List<Batch> parts = divideGroups(groups, halves);
      if (parts.getFirst().rowCount() > 0) {
        addChunks(halves.getFirst(), parts.getFirst(), target);
        addChunks(halves.getLast(), parts.getLast(), target);
        return;
      }
    }
    target.add(
        createChunk(keys, groups.rowCount() == 0 ? List.of() : List.of(encodeLevel(groups))));
  }

  private GroupChunk createChunk(KeyRange keys, List<FileHandle> levels) {
    return new GroupChunk(keys, keys.toFilter(keyColumnId), List.copyOf(levels));
  }

  /** Returns the {@code groups} of each of {@code ranges}, which cover their keys. */
  private List<Batch> divideGroups(Batch groups, List<KeyRange> ranges) {
    List<RowCollector> parts = Stream.generate(RowCollector::new).limit(ranges.size()).toList();
    int rangeIndex = 0;
    for (int start = 0, end = 1; start < groups.rowCount(); start = end++) {
      Vector keys = getKeys(groups);
      Object key = keys.getValue(start);
      while (end < groups.rowCount() && Objects.equals(key, keys.getValue(end))) {
        end++;
      }
      Value encoded = encodeKey(key);
      if (!ranges.get(rangeIndex).containsKey(encoded)) {
        rangeIndex = Iterables.indexOf(ranges, range -> range.containsKey(encoded));
      }
      parts.get(rangeIndex).addRange(groups, start, end - start);
    }
    return parts.stream().map(RowCollector::takeRows).toList();
  }

  private Vector getKeys(Batch groups) {
    return groups.getVector(
        Iterables.indexOf(schema.columns(), column -> column.id() == keyColumnId));
  }

  private static @Nullable Value encodeKey(@Nullable Object key) {
    return key == null ? null : DecodedColumn.encodeValue(key);
  }

  /** Merges {@code added} with those groups of {@code levels} that satisfy {@code filter}. */
  private Batch mergeLevels(List<FileHandle> levels, Filter filter, List<Batch> added) {
    Iterator<Batch> batches = Iterators.filter(added.iterator(), batch -> batch.rowCount() > 0);
    try (Scan scan =
        LiveRowScan.openGroups(
            context,
            environment.index(),
            schema,
            levels,
            ScanRequest.of(table, schema.columns(), filter))) {
      BatchSource groups =
          new BatchSource() {
            @Override
            public @Nullable Batch readBatch() {
              return batches.hasNext() ? batches.next() : scan.readBatch();
            }

            @Override
            public void close() {}
          };
      return aggregator.mergeGroups(context, groups, keyColumnId);
    }
  }

  private FileHandle encodeLevel(Batch groups) {
    checkState(!ShardPartials.hasWideDecimals(schema, groups), "a sum exceeds 64 bits");
    return FileHandle.ofRows(
        environment.store(),
        new DataFile(
            NO_LOCATION,
            groups.rowCount(),
            schema.id(),
            schema.getColumnIds(),
            List.of(),
            Bounds.UNKNOWN),
        groups);
  }
}
