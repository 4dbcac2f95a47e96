package dev.lockstep.format.table;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.format.proto.TableProtos;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Predicate;

/**
 * Leads compaction to the data files that need it, without a walk over the others.
 *
 * @param uncompactedCount the files that are as a writer left them, imports excluded
 * @param minSchemaId the oldest schema under which a file was written
 * @param columnIds bit N is set if a file in the warehouse holds column N. Bit 0, which is no
 *     column's, is set if that is unknown.
 * @param levelBytes the stored bytes of the sealed files, from {@link DataFile#level} 1 up to the
 *     highest level that has a file
 * @param mayLackChecksums false only if every imported file has block checksums
 * @param mayHaveImports false only if no file is outside the warehouse
 * @param rollupDigest the XOR of the ids of the partial aggregates, if that is the same for every
 *     file that is not packed; otherwise negative
 */
public record LayoutSummary(
    long uncompactedCount,
    int minSchemaId,
    BigInteger columnIds,
    ImmutableLongArray levelBytes,
    boolean mayLackChecksums,
    boolean mayHaveImports,
    long rollupDigest) {
  private static final int NO_SCHEMA_ID = Integer.MAX_VALUE;
  private static final long NO_DIGEST = -1;
  private static final long MIXED_DIGESTS = -2;

  static final LayoutSummary EMPTY =
      new LayoutSummary(
          0,
          NO_SCHEMA_ID,
          BigInteger.ZERO,
          ImmutableLongArray.of(),
          /* mayLackChecksums= */ false,
          /* mayHaveImports= */ false,
          NO_DIGEST);

  /** Stands for a subtree of format version 1, whose large files count as compacted. */
  static final LayoutSummary UNKNOWN =
      new LayoutSummary(
          0,
          0,
          BigInteger.ONE,
          ImmutableLongArray.of(),
          /* mayLackChecksums= */ true,
          /* mayHaveImports= */ true,
          /* rollupDigest= */ 0);

  static LayoutSummary of(FileEntry entry, DataFile file) {
    long[] levelBytes = new long[file.level()];
    if (file.level() > 0) {
      levelBytes[file.level() - 1] = file.location().length();
    }
    return new LayoutSummary(
        entry.isCompacted() || file.findImportUri().isPresent() ? 0 : 1,
        file.schemaId(),
        file.location().isImported() ? BigInteger.ZERO : toBits(file.columnIds()),
        ImmutableLongArray.copyOf(levelBytes),
        file.location().lacksBlockChecksums(),
        file.location().isImported(),
        file.location().isPacked()
            ? NO_DIGEST
            : computeDigest(Lists.transform(file.partials(), PartialAggregate::rollupId)));
  }

  private static long computeDigest(List<Long> rollupIds) {
    return rollupIds.stream().distinct().reduce(0L, (left, right) -> left ^ right);
  }

  /**
   * Returns a test that fails only if every file that is not packed has the partial aggregates of
   * exactly the rollups of {@code schema}.
   */
  public static Predicate<EntrySummary> createUnaggregatedFilter(TableSchema schema) {
    long expectedDigest = computeDigest(Lists.transform(schema.rollups(), Rollup::id));
    return summary ->
        summary.layout().rollupDigest != NO_DIGEST
            && summary.layout().rollupDigest != expectedDigest;
  }

  private static BigInteger toBits(List<Integer> ids) {
    int maxId = 0;
    for (int id : ids) {
      maxId = id == ImportIds.COLUMN.id() ? maxId : Math.max(maxId, id);
    }
    byte[] bytes = new byte[maxId / Byte.SIZE + 1];
    for (int id : ids) {
      if (id <= maxId) {
        bytes[bytes.length - 1 - id / Byte.SIZE] |= (byte) (1 << (id % Byte.SIZE));
      }
    }
    return new BigInteger(1, bytes);
  }

  /**
   * Returns a test that fails only if no file holds a column that {@code schema} lacks, or predates
   * its clustering.
   */
  public static Predicate<EntrySummary> createOutdatedFilter(TableSchema schema) {
    BigInteger currentIds = toBits(schema.getColumnIds());
    boolean hasDroppedColumn = schema.columns().size() < schema.lastColumnId();
    return summary ->
        summary.layout().minSchemaId < schema.minClusteredId()
            || (hasDroppedColumn && summary.layout().columnIds.andNot(currentIds).signum() != 0);
  }

  /** Returns whether this is {@link #UNKNOWN}, or was merged from it. */
  boolean includesFormatVersion1() {
    return columnIds.testBit(0);
  }

  public long getLevelBytes(int level) {
    return level <= levelBytes.length() ? levelBytes.get(level - 1) : 0;
  }

  static LayoutSummary merge(List<LayoutSummary> summaries) {
    long uncompactedCount = 0;
    int minSchemaId = NO_SCHEMA_ID;
    BigInteger columnIds = BigInteger.ZERO;
    long[] levelBytes = {};
    boolean mayLackChecksums = false;
    boolean mayHaveImports = false;
    long rollupDigest = NO_DIGEST;
    for (LayoutSummary summary : summaries) {
      uncompactedCount += summary.uncompactedCount;
      mayLackChecksums |= summary.mayLackChecksums;
      mayHaveImports |= summary.mayHaveImports;
      if (summary.rollupDigest != NO_DIGEST && summary.rollupDigest != rollupDigest) {
        rollupDigest = rollupDigest == NO_DIGEST ? summary.rollupDigest : MIXED_DIGESTS;
      }
      minSchemaId = Math.min(minSchemaId, summary.minSchemaId);
      if (!columnIds.equals(summary.columnIds)) {
        columnIds = columnIds.or(summary.columnIds);
      }
      levelBytes = Longs.ensureCapacity(levelBytes, summary.levelBytes.length(), /* padding= */ 0);
      for (int index = 0; index < summary.levelBytes.length(); index++) {
        levelBytes[index] += summary.levelBytes.get(index);
      }
    }
    return new LayoutSummary(
        uncompactedCount,
        minSchemaId,
        columnIds,
        ImmutableLongArray.copyOf(levelBytes),
        mayLackChecksums,
        mayHaveImports,
        rollupDigest);
  }

  TableProtos.LayoutSummary toProto() {
    var proto =
        TableProtos.LayoutSummary.newBuilder()
            .setUncompactedCount(uncompactedCount)
            .setHasAllChecksums(!mayLackChecksums)
            .setLacksImports(!mayHaveImports)
            .setRollupDigest(rollupDigest)
            .setColumnIds(ByteString.copyFrom(columnIds.toByteArray()))
            .addAllLevelBytes(levelBytes.asList());
    if (minSchemaId != NO_SCHEMA_ID) {
      proto.setMinSchemaId(minSchemaId);
    }
    return proto.build();
  }

  static LayoutSummary fromProto(TableProtos.LayoutSummary proto) {
    return new LayoutSummary(
        proto.getUncompactedCount(),
        proto.hasMinSchemaId() ? proto.getMinSchemaId() : NO_SCHEMA_ID,
        new BigInteger(1, proto.getColumnIds().toByteArray()),
        ImmutableLongArray.copyOf(proto.getLevelBytesList()),
        !proto.getHasAllChecksums(),
        !proto.getLacksImports(),
        proto.getRollupDigest());
  }
}
