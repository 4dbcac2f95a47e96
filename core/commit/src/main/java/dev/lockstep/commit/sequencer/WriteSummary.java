package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.proto.CommitProtos.TableWrites;
import dev.lockstep.commit.proto.CommitProtos.WriteSummaryRecord;
import dev.lockstep.format.Messages;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ValueHashes;
import dev.lockstep.format.change.ValueSignature;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored hashes of what a range of versions wrote. They rule out conflicts for a base that
 * precedes the {@link WriteLog}, at a hundredth of the requests that the manifests cost. See
 * journal/bugs/repeated-failovers-on-saturated-cores.md.
 */
final class WriteSummary {
  static final NodeCodec<WriteSummaryRecord> CODEC =
      NodeCodec.ofLeaf(
          WriteSummaryRecord::toByteString,
          bytes -> Messages.parse(WriteSummaryRecord.parser(), bytes));

  /**
   * The changes of a commit share this many hashes. Larger writes are compared through their
   * manifests, because their summaries would cost as many requests, and their hashes would collide.
   */
  private static final int HASHES_PER_COMMIT = 256;

  private static final int MIN_HASHES_PER_WRITE = 16;

  /**
   * What one read depends on.
   *
   * @param keyHashes null unless the read depends only on the keys that it writes
   * @param valueHashes of {@code columnId}; null if unknown
   */
  record Query(
      long tableId, @Nullable KeyHashes keyHashes, int columnId, @Nullable KeyHashes valueHashes) {
    static Query create(ChangeSet changeSet, WriteLog.Probe probe, Table table) {
      boolean readsOnlyKeys =
          probe.read().predicates().isEmpty()
              && !probe.primaryKey().isEmpty()
              && probe.writes().stream().allMatch(write -> write.keyHashes() != null);
      IntStream keys =
          probe.writes().stream()
              .flatMap(write -> Optional.ofNullable(write.keyHashes()).stream())
              .flatMapToInt(KeyHashes::stream);
      ValueSignature signature = probe.signature();
      return new Query(
          table.getId(),
          readsOnlyKeys ? KeyHashes.of(keys).orElse(null) : null,
          signature == null ? 0 : signature.columnId(),
          signature == null
              ? null
              : ValueHashes.findForReads(changeSet, table, signature.columnId()).orElse(null));
    }

    /** Returns false only if no write in {@code summary} can conflict. */
    boolean mayConflict(WriteSummaryRecord summary) {
      return summary.getTablesList().stream()
          .anyMatch(writes -> writes.getTableId() == tableId && mayConflict(writes));
    }

    private boolean mayConflict(TableWrites writes) {
      boolean hasOtherKeys =
          writes.getHasAllKeys() && isDisjoint(keyHashes, writes.getKeyHashesList());
      return !hasOtherKeys
          && !(writes.hasColumnId()
              && writes.getColumnId() == columnId
              && isDisjoint(valueHashes, writes.getValueHashesList()));
    }

    private static boolean isDisjoint(@Nullable KeyHashes hashes, List<Integer> otherHashes) {
      return hashes != null && otherHashes.stream().noneMatch(hashes::contains);
    }
  }

  private WriteSummary() {}

  /**
   * Summarizes {@code write}, which is one of {@code changeCount} changes of a commit, by its keys,
   * and by its values in {@code columnId} unless null.
   */
  static TableWrites summarizeWrite(
      Change.WriteRows write, @Nullable Integer columnId, int changeCount) {
    int maxHashCount = Math.max(MIN_HASHES_PER_WRITE, HASHES_PER_COMMIT / changeCount);
    Predicate<KeyHashes> isSmall = hashes -> hashes.stream().count() <= maxHashCount;
    TableWrites.Builder writes = TableWrites.newBuilder().setTableId(write.target().tableId());
    KeyHashes keyHashes = write.keyHashes();
    if (keyHashes != null
        && isSmall.test(keyHashes)
        && write.contents().stream().allMatch(content -> content.findFile().isPresent())) {
      keyHashes.stream().forEach(writes.setHasAllKeys(true)::addKeyHashes);
    }
    if (columnId != null) {
      ValueHashes.findForWrite(write, columnId)
          .filter(isSmall)
          .ifPresent(
              hashes -> hashes.stream().forEach(writes.setColumnId(columnId)::addValueHashes));
    }
    return writes.build();
  }

  /** Adds {@code added} to {@code union}, which keeps only what is known for both. */
  static void mergeWrites(TableWrites.Builder union, TableWrites added) {
    if (union.getHasAllKeys() && added.getHasAllKeys()) {
      union.addAllKeyHashes(added.getKeyHashesList());
    } else {
      union.clearHasAllKeys().clearKeyHashes();
    }
    if (union.hasColumnId() && added.hasColumnId() && union.getColumnId() == added.getColumnId()) {
      union.addAllValueHashes(added.getValueHashesList());
    } else {
      union.clearColumnId().clearValueHashes();
    }
  }
}
