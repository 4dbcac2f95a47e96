package dev.lockstep.format.table;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.proto.TableProtos;
import java.util.List;

/**
 * Totals and extremes of a set of entries. A minimum over no entry is {@link Long#MAX_VALUE}.
 *
 * @param rowCount rows in data files, before deletes and deduplication; only an estimate if no
 *     column has bounds
 * @param minFileBytes the size of the smallest data file that is neither imported nor sealed
 * @param minRowSequence the lowest sequence of a data file
 * @param oldestPackedVersion the lowest {@code objectVersion} of a file inside a data pack
 */
public record EntrySummary(
    long entryCount,
    long deleteCount,
    long rowCount,
    long byteCount,
    long minFileBytes,
    long minRowSequence,
    long oldestPackedVersion,
    Bounds bounds,
    LayoutSummary layout,
    DeletionSummary deletions) {
  private static final long NONE = Long.MAX_VALUE;

  static final NodeCodec<EntrySummary> CODEC =
      NodeCodec.ofLeaf(EntrySummary::toBytes, EntrySummary::fromBytes);

  public static EntrySummary of(FileEntry entry) {
    return of(entry, entry.content().getBounds());
  }

  /** Summarizes one or more entries, without the cost of decoding their bounds. */
  public static EntrySummary summarizeWithoutBounds(List<FileEntry> entries) {
    return merge(entries.stream().map(entry -> of(entry, Bounds.UNKNOWN)).toList());
  }

  private static EntrySummary of(FileEntry entry, Bounds bounds) {
    DataFile file = entry.content().findFile().orElse(null);
    if (file == null) {
      return new EntrySummary(
          1, 1, 0, 0, NONE, NONE, NONE, bounds, LayoutSummary.EMPTY, DeletionSummary.EMPTY);
    }
    FileLocation location = file.location();
    long packedVersion = location.isPacked() ? entry.objectVersion() : NONE;
    if (entry.isDelete()) {
      return new EntrySummary(
          1,
          1,
          0,
          location.length(),
          NONE,
          NONE,
          packedVersion,
          bounds,
          LayoutSummary.EMPTY,
          DeletionSummary.EMPTY);
    }
    long ownedBytes =
        file.findImportUri().isPresent() || file.level() > 0 ? NONE : location.length();
    return new EntrySummary(
        1,
        0,
        file.rowCount(),
        location.length(),
        ownedBytes,
        entry.sequence(),
        packedVersion,
        bounds,
        LayoutSummary.of(entry, file),
        DeletionSummary.of(file));
  }

  /** Merges one or more summaries. */
  static EntrySummary merge(List<EntrySummary> summaries) {
    long entryCount = 0;
    long deleteCount = 0;
    long rowCount = 0;
    long byteCount = 0;
    long minFileBytes = NONE;
    long minRowSequence = NONE;
    long oldestPackedVersion = NONE;
    DeletionSummary deletions = DeletionSummary.EMPTY;
    for (EntrySummary summary : summaries) {
      deletions = deletions.merge(summary.deletions);
      entryCount += summary.entryCount;
      deleteCount += summary.deleteCount;
      rowCount += summary.rowCount;
      byteCount += summary.byteCount;
      minFileBytes = Math.min(minFileBytes, summary.minFileBytes);
      minRowSequence = Math.min(minRowSequence, summary.minRowSequence);
      oldestPackedVersion = Math.min(oldestPackedVersion, summary.oldestPackedVersion);
    }
    return new EntrySummary(
        entryCount,
        deleteCount,
        rowCount,
        byteCount,
        minFileBytes,
        minRowSequence,
        oldestPackedVersion,
        Bounds.unionAll(Lists.transform(summaries, EntrySummary::bounds)),
        LayoutSummary.merge(Lists.transform(summaries, EntrySummary::layout)),
        deletions);
  }

  private ByteString toBytes() {
    var proto =
        TableProtos.EntrySummary.newBuilder()
            .setEntryCount(entryCount)
            .setDeleteCount(deleteCount)
            .setRowCount(rowCount)
            .setByteCount(byteCount)
            .setLayout(layout.toProto())
            .addAllBounds(bounds.toProto());
    if (minFileBytes != NONE) {
      proto.setMinFileBytes(minFileBytes);
    }
    if (minRowSequence != NONE) {
      proto.setMinRowSequence(minRowSequence);
    }
    if (oldestPackedVersion != NONE) {
      proto.setOldestPackedVersion(oldestPackedVersion);
    }
    if (!deletions.isEmpty()) {
      proto.setDeletions(deletions.toProto());
    }
    return proto.build().toByteString();
  }

  private static EntrySummary fromBytes(ByteString bytes) {
    var proto = Messages.parse(TableProtos.EntrySummary.parser(), bytes);
    LayoutSummary layout =
        proto.hasLayout() ? LayoutSummary.fromProto(proto.getLayout()) : LayoutSummary.UNKNOWN;
    // Such a summary includes the descriptions that FileEntry.fromProto discards.
    boolean isUnchecked = layout.includesFormatVersion1();
    return new EntrySummary(
        proto.getEntryCount(),
        proto.getDeleteCount(),
        isUnchecked ? Math.max(1, proto.getRowCount()) : proto.getRowCount(),
        proto.getByteCount(),
        proto.hasMinFileBytes() ? proto.getMinFileBytes() : NONE,
        proto.hasMinRowSequence() ? proto.getMinRowSequence() : NONE,
        proto.hasOldestPackedVersion() ? proto.getOldestPackedVersion() : NONE,
        isUnchecked ? Bounds.UNKNOWN : Bounds.fromProto(proto.getBoundsList()),
        layout,
        proto.hasDeletions()
            ? DeletionSummary.fromProto(proto.getDeletions())
            : DeletionSummary.EMPTY);
  }
}
