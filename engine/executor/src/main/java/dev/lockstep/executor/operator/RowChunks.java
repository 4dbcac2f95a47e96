package dev.lockstep.executor.operator;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/** Collects, concatenates and partitions lists of batches, on idle cores. */
public final class RowChunks {
  /** The objects of one vector, which matter in a chunk of few rows. */
  private static final int VECTOR_BYTES = 96;

  /** With more, a partition would get too few rows from each chunk. */
  private static final int MAX_PARTITION_COUNT = 128;

  private record Chunk(long position, Batch rows) {}

  private RowChunks() {}

  /**
   * Returns copies of the batches of {@code input}, in the order in which one thread reads them.
   */
  public static List<Batch> readChunks(Operator input, ExecutionContext context) {
    input.expectFullRead();
    MemoryForecast forecast =
        new MemoryForecast(context.getMemoryLimitBytes(), UnsupportedPlanException.MEMORY_LIMIT);
    List<List<Chunk>> parts =
        new ParallelReader(input, context, ParallelReader.Mode.ORDERED)
            .consumeInput(
                source ->
                    copyBatches(
                        source, context, source.equals(input) ? forecast::checkBytes : _ -> {}),
                forecast);
    List<Chunk> chunks = parts.getFirst();
    if (parts.size() > 1) {
      parts.subList(1, parts.size()).forEach(chunks::addAll);
      chunks.sort(Comparator.comparingLong(Chunk::position));
    }
    return Lists.transform(chunks, Chunk::rows);
  }

  private static List<Chunk> copyBatches(
      Operator source, MemoryAccount memory, LongConsumer sizeListener) {
    List<Chunk> chunks = new ArrayList<>();
    long totalBytes = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      long byteCount = Batches.estimateBytes(batch) + (long) VECTOR_BYTES * batch.vectors().size();
      memory.reserveBytes(byteCount);
      totalBytes += byteCount;
      sizeListener.accept(totalBytes);
      chunks.add(new Chunk(source.getPosition(), Batches.copyRange(batch, 0, batch.rowCount())));
    }
    return chunks;
  }

  public static int countRows(List<Batch> chunks) {
    int rowCount = 0;
    for (Batch chunk : chunks) {
      rowCount = Math.addExact(rowCount, chunk.rowCount());
    }
    return rowCount;
  }

  /**
   * Returns one batch, which has no vectors if it has no rows. The spare capacity that the chunks'
   * reservation includes covers it.
   */
  static Batch concatenateChunks(List<Batch> chunks, ExecutionContext context) {
    int rowCount = countRows(chunks);
    if (rowCount == 0) {
      return new Batch(List.of(), 0);
    }
    if (chunks.size() == 1) {
      return chunks.getFirst();
    }
    List<Batch> sources = chunks.stream().filter(chunk -> chunk.rowCount() > 0).toList();
    IntFunction<Vector> concatenateColumn =
        column -> {
          Vector vector = new Vector(sources.getFirst().getVector(column).getLayout());
          vector.ensureCapacity(rowCount);
          sources.forEach(
              chunk -> vector.appendRange(chunk.getVector(column), 0, chunk.rowCount()));
          return vector;
        };
    return new Batch(
        WorkerGroup.computeAll(
            context, sources.getFirst().vectors().size(), rowCount, concatenateColumn),
        rowCount);
  }

  /**
   * Returns a number that depends only on the rows, so that a result's order does not depend on
   * idle cores.
   */
  public static int countPartitions(List<Batch> chunks, ExecutionContext context) {
    return Math.clamp(2L * countRows(chunks) / context.getRowsPerWorker(), 1, MAX_PARTITION_COUNT);
  }

  /**
   * Returns the result of {@code mapper} for each partition that has rows, and reserves their
   * memory.
   *
   * @param partitioner returns the partition of each row of a chunk
   * @param mapper gets the rows of a partition in their order, and a context for temporary memory
   */
  public static List<Batch> mapPartitions(
      List<Batch> chunks,
      int partitionCount,
      Function<Batch, int[]> partitioner,
      ExecutionContext context,
      BiFunction<Batch, ExecutionContext, Batch> mapper) {
    if (partitionCount == 1) {
      return List.of(mapRows(concatenateChunks(chunks, context), context, mapper));
    }
    int rowCount = countRows(chunks);
    List<int[][]> selections =
        WorkerGroup.computeAll(
            context,
            chunks.size(),
            rowCount,
            index -> groupIndexes(partitioner.apply(chunks.get(index)), partitionCount));
    return WorkerGroup.computeAll(
        context,
        partitionCount,
        2L * rowCount,
        partition ->
            mapRows(
                gatherRows(chunks, Lists.transform(selections, rows -> rows[partition])),
                context,
                mapper));
  }

  private static Batch mapRows(
      Batch rows, ExecutionContext context, BiFunction<Batch, ExecutionContext, Batch> mapper) {
    if (rows.rowCount() == 0) {
      return rows;
    }
    Batch result;
    try (MemoryScope scope = new MemoryScope(context)) {
      result = mapper.apply(rows, scope);
    }
    context.reserveBytes(Batches.estimateBytes(result));
    return result;
  }

  /** Returns for each partition the ascending indexes at which {@code partitions} names it. */
  public static int[][] groupIndexes(int[] partitions, int partitionCount) {
    int[] counts = new int[partitionCount];
    for (int partition : partitions) {
      counts[partition]++;
    }
    int[][] indexes = new int[partitionCount][];
    Arrays.setAll(indexes, partition -> new int[counts[partition]]);
    for (int index = partitions.length - 1; index >= 0; index--) {
      indexes[partitions[index]][--counts[partitions[index]]] = index;
    }
    return indexes;
  }

  private static Batch gatherRows(List<Batch> chunks, List<int[]> selections) {
    int rowCount = selections.stream().mapToInt(rows -> rows.length).sum();
    List<Vector> vectors = new ArrayList<>();
    for (int index = 0; index < chunks.size(); index++) {
      int[] rows = selections.get(index);
      List<Vector> sources = chunks.get(index).vectors();
      for (int column = 0; rows.length > 0 && column < sources.size(); column++) {
        if (column == vectors.size()) {
          vectors.add(new Vector(sources.get(column).getLayout()));
          vectors.getLast().ensureCapacity(rowCount);
        }
        vectors.get(column).appendSelected(sources.get(column), rows, rows.length);
      }
    }
    return new Batch(vectors, rowCount);
  }
}
