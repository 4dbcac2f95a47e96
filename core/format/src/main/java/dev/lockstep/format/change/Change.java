package dev.lockstep.format.change;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.EvacuationPlan;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EncodedContents;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.SharedIndex;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One step of a commit. Later steps see the effect of earlier ones. */
public sealed interface Change {
  /** Returns the features that a node needs to apply this change, or to read what it stores. */
  default FeatureSet getRequiredFeatures() {
    FeatureSet features = FeatureSet.NONE;
    for (EntryContent content : listContents()) {
      DataFile file = content.findFile().orElse(null);
      if (file != null && file.hasDeletionVector()) {
        features = features.plus(FeatureSet.of(Feature.DELETION_VECTORS));
      }
      if (file != null && file.isBatch()) {
        features = features.plus(FeatureSet.of(Feature.COLUMN_BATCHES));
      }
    }
    return features;
  }

  /** Returns the contents of the entries that this change adds. */
  default List<EntryContent> listContents() {
    return switch (this) {
      case WriteRows write -> write.contents();
      case Compact compact -> compact.contents();
      case RestoreEntries restore -> Lists.transform(restore.entries(), FileEntry::content);
      case WithoutEntries _ -> List.of();
    };
  }

  /** Returns every file that the added entries reference. */
  default List<FileLocation> listFiles() {
    return listContents().stream().flatMap(content -> content.listFiles().stream()).toList();
  }

  /** Returns the same change, with each data file of an added entry replaced by {@code mapper}. */
  default Change mapFiles(UnaryOperator<DataFile> mapper) {
    return withContents(Lists.transform(listContents(), content -> content.mapFiles(mapper)));
  }

  /** Returns the same change, with {@code contents} in place of {@link #listContents}. */
  default Change withContents(List<EntryContent> contents) {
    return switch (this) {
      case WriteRows write -> new WriteRows(write.target(), contents, write.keyHashes());
      case Compact compact ->
          new Compact(
              compact.target(),
              compact.snapshotVersion(),
              compact.removed(),
              contents,
              compact.positionStride());
      case RestoreEntries(TableTarget target, List<FileEntry> entries, var index) ->
          new RestoreEntries(
              target,
              Streams.zip(entries.stream(), contents.stream(), FileEntry::withContent).toList(),
              index);
      case WithoutEntries _ -> this;
    };
  }

  /** A change that adds no entry to a table. */
  sealed interface WithoutEntries extends Change {}

  /** A change to the files or the definition of an existing table. */
  sealed interface OnTable extends Change {
    TableTarget target();
  }

  /** A change that leaves the logical content of every table as it is. */
  sealed interface Maintenance extends Change {}

  /** Creates an empty dataset. */
  record CreateDataset(String name) implements WithoutEntries {}

  /** Drops a dataset, which must be empty. */
  record DropDataset(String name) implements WithoutEntries {}

  /**
   * Creates an empty table. {@code tableId} is random and positive, so writers need not coordinate.
   */
  record CreateTable(TableName name, long tableId, TableSchema schema) implements WithoutEntries {
    @Override
    public FeatureSet getRequiredFeatures() {
      return schema.getRequiredFeatures();
    }
  }

  /** Replaces the schema {@code target.schemaId()}, exactly, with its successor. */
  record AlterTable(TableTarget target, TableSchema schema) implements OnTable, WithoutEntries {
    @Override
    public FeatureSet getRequiredFeatures() {
      return schema
          .getRequiredFeatures()
          .plus(
              schema.listArchivedRollups().isEmpty()
                  ? FeatureSet.NONE
                  : FeatureSet.of(Feature.VIEW_ARCHIVES));
    }
  }

  /** Renames a table, within its dataset or into another. */
  record RenameTable(TableTarget target, TableName newName) implements OnTable, WithoutEntries {}

  /** Drops a table. Older versions keep it. */
  record DropTable(TableTarget target) implements OnTable, WithoutEntries {}

  /** Creates a view, or replaces one if {@code replace} is set. */
  record PutView(
      TableName name,
      String sql,
      List<Integer> maxLengths,
      String postgresTemplate,
      String baseTable,
      boolean replace)
      implements WithoutEntries {
    public PutView(TableName name, String sql, boolean replace) {
      this(name, sql, List.of(), "", "", replace);
    }

    @Override
    public FeatureSet getRequiredFeatures() {

      return baseTable.isEmpty() ? FeatureSet.NONE : FeatureSet.of(Feature.MATERIALIZED_VIEWS);
    }
  }

  /** Gives a view its signature. It has no effect if the view has one or is gone. */
  record SignView(TableName name, ViewSignature signature) implements WithoutEntries {
    @Override
    public FeatureSet getRequiredFeatures() {
      return FeatureSet.of(Feature.VIEW_SIGNATURES);
    }
  }

  /** Drops a view. */
  record DropView(TableName name) implements WithoutEntries {}

  /**
   * Creates or drops a row policy.
   *
   * @param table null for all tables of {@code dataset}
   * @param name normalized
   * @param condition null to drop the policy
   */
  record EditPolicy(
      String dataset, @Nullable TableTarget table, String name, @Nullable String condition)
      implements WithoutEntries {
    @Override
    public FeatureSet getRequiredFeatures() {
      return FeatureSet.of(Feature.ROW_POLICIES);
    }
  }

  /**
   * Compares and sets the position of a stream, whatever the commit's base.
   *
   * @param expected null if the stream must have no position
   * @param next null to delete the position
   */
  record MovePosition(String dataset, String stream, @Nullable Long expected, @Nullable Long next)
      implements WithoutEntries {
    @Override
    public FeatureSet getRequiredFeatures() {
      return FeatureSet.of(Feature.STREAM_POSITIONS);
    }
  }

  /** Gives the policies of {@code target} to the table that replaces it later in this commit. */
  record CopyPolicies(TableTarget target, long successorId, TableSchema successorSchema)
      implements OnTable, WithoutEntries {
    @Override
    public FeatureSet getRequiredFeatures() {
      return FeatureSet.of(Feature.ROW_POLICIES);
    }
  }

  /**
   * Adds rows and deletes, in order. {@code keyHashes} covers the keys in all their files, or is
   * null.
   */
  record WriteRows(TableTarget target, List<EntryContent> contents, @Nullable KeyHashes keyHashes)
      implements OnTable {
    public WriteRows {
      contents = contents instanceof EncodedContents ? contents : List.copyOf(contents);
    }
  }

  /**
   * Fills a table that this commit created with the entries of a table at a retained version:
   * {@code entries} and those of {@code index}.
   */
  record RestoreEntries(TableTarget target, List<FileEntry> entries, @Nullable SharedIndex index)
      implements OnTable {
    public RestoreEntries {
      entries = List.copyOf(entries);
    }

    public RestoreEntries(TableTarget target, List<FileEntry> entries) {
      this(target, entries, null);
    }

    /**
     * Shares the index of {@code source}, which is a table of {@code sourceVersion}, if it has one.
     */
    public static RestoreEntries shareIndex(TableTarget target, Table source, long sourceVersion) {
      List<FileEntry> entries = source.readUnindexedEntries();
      NodeRef root = source.getManifest().index();
      long backlog = source.getBacklog() - entries.stream().filter(FileEntry::isBacklog).count();
      return new RestoreEntries(
          target, entries, root == null ? null : new SharedIndex(root, sourceVersion, backlog));
    }

    @Override
    public FeatureSet getRequiredFeatures() {
      return OnTable.super
          .getRequiredFeatures()
          .plus(index == null ? FeatureSet.NONE : FeatureSet.of(Feature.SHARED_INDEXES));
    }
  }

  /** Changes a branch, or records a revert. */
  record EditBranches(BranchChange change) implements WithoutEntries {
    @Override
    public FeatureSet getRequiredFeatures() {
      FeatureSet features = FeatureSet.of(Feature.BRANCHES);
      return change instanceof BranchChange.WriteBranch write
          ? features.plus(write.commit().getRequiredFeatures())
          : features;
    }
  }

  /** One bounded step of making the entries of a shared index the table's own. */
  record AdoptEntries(TableTarget target) implements OnTable, Maintenance, WithoutEntries {}

  /**
   * Replaces entries with {@code contents}, which have the same effect as of {@code
   * snapshotVersion}.
   *
   * @param positionStride the distance between the {@link FileEntry#position positions} of
   *     consecutive {@code contents}. It leaves room for the files into which later merges divide
   *     them.
   */
  record Compact(
      TableTarget target,
      long snapshotVersion,
      List<FileEntry.Key> removed,
      List<EntryContent> contents,
      int positionStride)
      implements OnTable, Maintenance {
    private static final long NO_SNAPSHOT_VERSION = 0;

    public Compact {
      removed = List.copyOf(removed);
      contents = contents instanceof EncodedContents ? contents : List.copyOf(contents);
      checkArgument(!removed.isEmpty(), "a compaction of %s removes no entry", target.name());
    }

    public Compact(
        TableTarget target,
        long snapshotVersion,
        List<FileEntry.Key> removed,
        List<EntryContent> contents) {
      this(target, snapshotVersion, removed, contents, /* positionStride= */ 0);
    }

    /** Replaces {@code entry} with {@code contents}, which have the same effect at its sequence. */
    public static Compact replaceEntry(
        TableTarget target, FileEntry entry, EntryContent... contents) {
      return new Compact(target, NO_SNAPSHOT_VERSION, List.of(entry.getKey()), List.of(contents));
    }

    /** Returns the position of the first output. With a stride, the first input decides it. */
    public long getFirstPosition() {
      return positionStride > 0
          ? removed.getFirst().position()
          : removed.stream().mapToLong(FileEntry.Key::position).min().orElseThrow();
    }

    /** Returns whether {@link #replaceEntry} created this change. */
    public boolean keepsSequence() {
      return snapshotVersion == NO_SNAPSHOT_VERSION;
    }
  }

  /**
   * One bounded step of moving metadata out of objects below the given sequences, and dropping
   * emptied ones.
   */
  record Checkpoint(long packsBefore, long checkpointsBefore)
      implements Maintenance, WithoutEntries {}

  /**
   * One bounded step of moving metadata out of selected checkpoints.
   *
   * @param unusedCheckpoints are dropped; the head of {@code plan} must have no node in them
   */
  record RetireCheckpoints(EvacuationPlan plan, List<ObjectRecord> unusedCheckpoints)
      implements Maintenance, WithoutEntries {
    public RetireCheckpoints {
      unusedCheckpoints = List.copyOf(unusedCheckpoints);
    }
  }

  /**
   * Removes expired versions (closed-open ranges) from the index, and releases objects for
   * deletion.
   */
  record Expire(List<Range<Long>> versions, List<ObjectRecord> objects)
      implements Maintenance, WithoutEntries {
    public Expire {
      versions = List.copyOf(versions);
      objects = List.copyOf(objects);
    }
  }

  /** One bounded step of releasing the files of dropped tables. */
  record ReleaseDroppedTables() implements Maintenance, WithoutEntries {}
}
