package dev.lockstep.commit.sequencer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.commit.proto.CommitProtos.TableWrites;
import dev.lockstep.commit.proto.CommitProtos.WriteSummaryRecord;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ValueSignature;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.root.Head;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the chain of {@link WriteSummary} nodes. Each pack repeats the newest summary until that
 * is full, so the chain has no gap wherever a term ends. Only {@link #summarizeWrites} is
 * thread-safe.
 */
final class WriteSummaryWriter {
  private static final int FULL_BYTES = 8 << 10;
  private static final int FULL_VERSION_COUNT = 256;

  /** A reader fetches this many summaries at once. */
  private static final int MAX_LINK_COUNT = 32;

  private static final int MAX_TABLE_COUNT = 100_000;

  private record Link(NodeRef ref, long endVersion) {}

  /** The column by which each table was last read, and so probably will be. */
  private final Cache<Long, Integer> columnIdsByTableId =
      CacheBuilder.newBuilder().maximumSize(MAX_TABLE_COUNT).build();

  private final Map<Long, TableWrites.Builder> writesByTableId = new LinkedHashMap<>();

  /** To the full summaries, newest first. */
  private final List<Link> links = new ArrayList<>();

  private long startVersion;
  private boolean hasCheckpoint;
  private @Nullable NodeRef partialSummary;

  /** Continues the chain of {@code head}. */
  WriteSummaryWriter(Head head) {
    this.startVersion = head.version();
    NodeRef summary = head.writeSummary();
    if (summary != null) {
      links.add(new Link(summary, startVersion));
    }
  }

  /** Does the work of {@link #addWrites} that needs no order. */
  List<TableWrites> summarizeWrites(ChangeSet changeSet, @Nullable List<WriteLog.Probe> probes) {
    for (WriteLog.Probe probe : probes == null ? List.<WriteLog.Probe>of() : probes) {
      ValueSignature signature = probe.signature();
      if (signature != null) {
        columnIdsByTableId.put(probe.read().target().tableId(), signature.columnId());
      }
    }
    List<TableWrites> writes = new ArrayList<>();
    for (Change change : changeSet.changes()) {
      if (change instanceof Change.WriteRows write) {
        writes.add(
            WriteSummary.summarizeWrite(
                write,
                columnIdsByTableId.getIfPresent(write.target().tableId()),
                changeSet.changes().size()));
      }
    }
    return writes;
  }

  /** Must be called for every commit. */
  void addWrites(ChangeSet changeSet, List<TableWrites> commitWrites) {
    hasCheckpoint |= changeSet.changes().stream().anyMatch(Change.Checkpoint.class::isInstance);
    for (TableWrites writes : commitWrites) {
      TableWrites.Builder union = writesByTableId.get(writes.getTableId());
      if (union == null) {
        writesByTableId.put(writes.getTableId(), writes.toBuilder());
      } else {
        WriteSummary.mergeWrites(union, writes);
      }
    }
  }

  /** Writes the summary for the head of a pack whose last version is {@code endVersion}. */
  NodeRef writeSummary(NodeWriter writer, long endVersion) {
    WriteSummaryRecord.Builder summary =
        WriteSummaryRecord.newBuilder().setStartVersion(startVersion).setEndVersion(endVersion);
    writesByTableId.values().forEach(summary::addTables);
    // Without the end at a checkpoint, an idle head would keep the hashes of deleted keys forever.
    boolean isFull =
        (hasCheckpoint && !writesByTableId.isEmpty())
            || endVersion - startVersion >= FULL_VERSION_COUNT
            || summary.getTablesList().stream().mapToInt(TableWrites::getSerializedSize).sum()
                >= FULL_BYTES;
    for (Link link : isFull ? links : links.stream().limit(1).toList()) {
      summary
          .addAllEarlierSummaries(NodeRef.encode(link.ref()))
          .addEarlierEndVersions(link.endVersion());
    }
    if (partialSummary != null) {
      writer.supersede(partialSummary);
    }
    NodeRef ref = writer.write(WriteSummary.CODEC, summary.build());
    partialSummary = isFull ? null : ref;
    hasCheckpoint = false;
    if (isFull) {
      writer.supersede(ref);
      if (links.size() == MAX_LINK_COUNT) {
        links.removeLast();
      }
      links.addFirst(new Link(ref, endVersion));
      startVersion = endVersion;
      writesByTableId.clear();
    }
    return ref;
  }
}
