package dev.lockstep.format.branch;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.proto.BranchProtos;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the sequencer must know about the commits of a branch, without reading them.
 *
 * @param lastVersion the version of the last commit, or 0
 * @param lastDefinitionVersion that of the last commit with DDL, or 0
 * @param lastVersionsByTableId that of the last commit that wrote rows of each table
 * @param entryCount the files and stored predicates
 * @param metadataBytes the encoded size of the commits
 */
public record BranchSummary(
    long lastVersion,
    long lastDefinitionVersion,
    Map<Long, Long> lastVersionsByTableId,
    long commitCount,
    long entryCount,
    long metadataBytes) {
  public static final BranchSummary EMPTY = new BranchSummary(0, 0, Map.of(), 0, 0, 0);

  /** Of commits, and of entries. The sequencer adds all entries in one step at publication. */
  public static final int MAX_COUNT = 10_000;

  /** The publication is one change set, which must fit the smallest node. */
  public static final int MAX_METADATA_BYTES = 16 << 20;

  public BranchSummary {
    lastVersionsByTableId = ImmutableSortedMap.copyOf(lastVersionsByTableId);
  }

  /** Returns the summary after {@code commit}, or throws {@code LIMIT_EXCEEDED}. */
  public BranchSummary addCommit(BranchCommit commit, long commitBytes) {
    List<Change.WriteRows> writes = commit.changeSet().listWrites();
    Map<Long, Long> versions = new HashMap<>(lastVersionsByTableId);
    writes.forEach(write -> versions.put(write.target().tableId(), commit.version()));
    BranchSummary next =
        new BranchSummary(
            commit.version(),
            writes.size() < commit.changeSet().changes().size()
                ? commit.version()
                : lastDefinitionVersion,
            versions,
            commitCount + 1,
            entryCount + commit.listEntries().size(),
            metadataBytes + commitBytes);
    if (Math.max(next.commitCount, next.entryCount) > MAX_COUNT
        || next.metadataBytes > MAX_METADATA_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the branch would have %d commits, %d files and deletes, and %d bytes of metadata; the limits are %d, %d and %d; publish it, and continue on a new one"
              .formatted(
                  next.commitCount,
                  next.entryCount,
                  next.metadataBytes,
                  MAX_COUNT,
                  MAX_COUNT,
                  MAX_METADATA_BYTES));
    }
    return next;
  }

  BranchProtos.BranchSummary toProto() {
    return BranchProtos.BranchSummary.newBuilder()
        .setLastVersion(lastVersion)
        .setLastDefinitionVersion(lastDefinitionVersion)
        .putAllLastVersionsByTableId(lastVersionsByTableId)
        .setCommitCount(commitCount)
        .setEntryCount(entryCount)
        .setMetadataBytes(metadataBytes)
        .build();
  }

  static BranchSummary fromProto(BranchProtos.BranchSummary proto) {
    return new BranchSummary(
        proto.getLastVersion(),
        proto.getLastDefinitionVersion(),
        proto.getLastVersionsByTableIdMap(),
        proto.getCommitCount(),
        proto.getEntryCount(),
        proto.getMetadataBytes());
  }
}
