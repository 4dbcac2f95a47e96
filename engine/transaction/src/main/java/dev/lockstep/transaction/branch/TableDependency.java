package dev.lockstep.transaction.branch;

import com.google.common.collect.Streams;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.transaction.history.RowDeltas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rows of one table that a branch has read or changed.
 *
 * @param writes those of the branch to the table
 */
record TableDependency(TableRead read, List<Change.WriteRows> writes) {
  private static final Duration HISTORY_TIMEOUT = Duration.ofSeconds(30);

  /** Beyond this many versions, two states are compared without a look at the commits between. */
  private static final int MAX_HISTORY_VERSION_COUNT = 20_000;

  /** Each is a request to the store, whereas a comparison reads the merged files. */
  private static final int MAX_APPEND_COUNT = 256;

  static List<TableDependency> listDependencies(ChangeSet contents) {
    return contents.readSet().reads().stream()
        .filter(TableRead::coversRows)
        .map(read -> new TableDependency(read, contents.listWrites(read.target().tableId())))
        .toList();
  }

  private Stream<EntryContent> streamContents() {
    return writes.stream().flatMap(write -> write.contents().stream());
  }

  List<RowPredicate> listDeletePredicates() {
    return streamContents()
        .flatMap(content -> content.findPredicate().stream())
        .distinct()
        .toList();
  }

  /** Returns the files by which the branch replaces or deletes older rows. */
  List<FileEntry> listRemovingFiles(TableSchema schema) {
    return streamContents()
        .filter(
            content ->
                content.findFile().isPresent() && (content.isDelete() || schema.hasPrimaryKey()))
        .map(content -> new FileEntry(0, 0, 0, 0, content))
        .toList();
  }

  /** Returns a filter that all of the rows satisfy. */
  Filter computeFilter(TableSchema schema) {
    return Filter.or(
        Streams.concat(
                read.predicates().stream().map(RowPredicate::filter),
                listDeletePredicates().stream().map(RowPredicate::filter),
                listRemovingFiles(schema).stream()
                    .map(entry -> RowDeltas.computeAffectedRows(schema, entry.content())))
            .distinct()
            .toList());
  }

  /**
   * Returns the entries that users have added to {@code table} after {@code version} and that may
   * affect the rows, if all of them only append. Otherwise the states must be compared.
   */
  Optional<List<FileEntry>> findAppends(SnapshotResolver resolver, Table table, long version) {
    if (table.getContentVersion() <= version) {
      return Optional.of(List.of());
    }
    if (table.getContentVersion() - version > MAX_HISTORY_VERSION_COUNT) {
      return Optional.empty();
    }
    List<Integer> primaryKey = table.getSchema().primaryKey();
    TableRead coveringRead = new TableRead(read.target(), read.predicates(), !primaryKey.isEmpty());
    List<FileEntry> entries = new ArrayList<>();
    try (var _ = resolver.holdHistory(version)) {
      resolver.pinHistory(version);
      Optional<List<TableChange>> changes =
          resolver.listCandidates(
              table, ReadDigest.create(coveringRead, writes, primaryKey), version, HISTORY_TIMEOUT);
      if (changes.isEmpty()) {
        return Optional.empty();
      }
      for (TableChange change : changes.get()) {
        for (FileEntry entry : change.entries()) {
          TableChange part =
              new TableChange(change.version(), false, List.of(entry), change.keyHashes());
          if (ConflictScreen.mayConflict(coveringRead, writes, primaryKey, part)) {
            entries.add(entry);
          }
        }
      }
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.VERSION_EXPIRED) {
        throw e;
      }
      return Optional.empty();
    }
    return Optional.of(entries)
        .filter(_ -> entries.size() <= MAX_APPEND_COUNT)
        .filter(_ -> entries.stream().allMatch(entry -> !entry.isDelete() && primaryKey.isEmpty()));
  }
}
