package dev.lockstep.format.edit;

import dev.lockstep.format.change.BranchChange;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.ledger.ReferenceChange;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.LazyEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.SharedIndex;
import dev.lockstep.format.table.TableEditor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies one commit's changes to datasets, tables and views, checking that each still fits. Not
 * thread-safe.
 *
 * <p>{@link AppendEditor} takes most commits of rows, and must follow any new rule for them.
 */
final class RootEditor {
  /** Each takes a path of the ledger, in the serial section. */
  private static final int ENTRIES_PER_ADOPTION = 512;

  // `storedLink` is null for a table that the commit creates or renames.
  private record OpenTable(TableName name, TableEditor editor, @Nullable Relation storedLink) {}

  /** The references of the entries that this commit adds. */
  final ReferenceChange.Counter addedReferences = new ReferenceChange.Counter();

  /** Those of the removed entries that the ledger has counted. */
  final ReferenceChange.Counter removedReferences = new ReferenceChange.Counter();

  /** A shared entry was never counted. Its objects only learn that they were needed until now. */
  final ReferenceChange.Counter removedSharedReferences = new ReferenceChange.Counter();

  /** For each new table that shares a file index, the version of that index. */
  final Map<Long, Long> sourceVersionsByTableId = new LinkedHashMap<>();

  /** The tables whose last shared entry this commit has adopted or released. */
  final Set<Long> adoptedTableIds = new HashSet<>();

  /** The last manifests of dropped tables, by table id. */
  final Map<Long, NodeRef> droppedTables = new LinkedHashMap<>();

  final Set<TableName> changedTables = new LinkedHashSet<>();

  private final NamespaceEditor namespace;
  private final PolicyEditor policies;
  private final PositionEditor positions;
  private final long version;

  /** The first version of the batch, under which the ledger records its pack's files. */
  private final long packVersion;

  private final long epochSecond;
  private final Map<TableName, OpenTable> openTables = new LinkedHashMap<>();

  /** Names of added tables that were unused before this commit. */
  private final Set<TableName> newNames = new HashSet<>();

  /** By key, the first versions of the objects of the branches that this commit publishes. */
  private final Map<String, Long> publishedObjectVersions = new HashMap<>();

  RootEditor(NamespaceEditor namespace, long version, long packVersion, long epochSecond) {
    this.packVersion = packVersion;
    this.namespace = namespace;
    this.policies = new PolicyEditor(namespace);
    this.positions = new PositionEditor(namespace);
    this.version = version;
    this.epochSecond = epochSecond;
  }

  /**
   * Refuses the commit if a table that it read was dropped, replaced or changed incompatibly, or if
   * a definition that it read differs in {@code latest}, the version that is being edited.
   */
  void checkReads(ReadSet readSet, Snapshot latest) {
    readSet.reads().forEach(read -> openCompatible(read.target()));
    for (DefinitionRead read : readSet.definitions()) {
      Optional<String> change = read.findChange(latest);
      if (change.isPresent()) {
        throw new ChangeRefusedException(read.definition(), change.get());
      }
    }
  }

  void apply(Change change) {
    switch (change) {
      case Change.CreateDataset(String name) -> namespace.createDataset(name);
      case Change.DropDataset(String name) -> dropDataset(name);
      case Change.CreateTable(var name, long tableId, var schema) ->
          addTable(
              name,
              TableEditor.create(
                  namespace.getWriter(name.dataset()), version, epochSecond, tableId, schema));
      case Change.AlterTable alter -> alterTable(alter);
      case Change.RenameTable(var target, var newName) -> renameTable(target, newName);
      case Change.DropTable(var target) -> {
        droppedTables.put(target.tableId(), removeTable(target).writeManifest(/* isBusy= */ false));
        policies.removePolicies(target.name().dataset(), target.tableId());
      }
      case Change.PutView view -> putView(view);
      case Change.SignView sign -> signView(sign);
      case Change.DropView(var name) -> dropView(name);
      case Change.MovePosition move -> positions.movePosition(move);
      case Change.EditPolicy edit -> {
        TableTarget table = edit.table();
        policies.editPolicy(
            edit,
            table == null
                ? Relation.Policies.ALL_TABLES
                : openCompatible(table).editor.getTableId());
      }
      case Change.CopyPolicies copy ->
          policies.copyPolicies(copy, open(copy.target()).editor.getSchema());
      case Change.WriteRows(var target, var contents, var keyHashes) ->
          markChanged(openCompatible(target))
              .addUserEntries(
                  contents,
                  keyHashes,
                  this::getObjectVersion,
                  (key, firstVersion) -> addedReferences.addReference(key, firstVersion, 1));
      case Change.EditBranches(BranchChange.PublishBranch publish) ->
          publishedObjectVersions.putAll(publish.objectVersionsByKey());
      case Change.EditBranches _ -> {} // BranchEditor applies it.
      case Change.RestoreEntries restore -> restoreEntries(restore);
      case Change.Compact compact -> compact(compact);
      case Change.AdoptEntries(var target) -> adoptEntries(target);
      case Change.Checkpoint _,
          Change.RetireCheckpoints _,
          Change.Expire _,
          Change.ReleaseDroppedTables _ ->
          throw new IllegalArgumentException(
              "change applies to the head, not to a root: " + change);
    }
  }

  /** Writes the manifests of the changed tables and their relation trees. Call it once. */
  void writeTables(boolean isBusy) {
    for (OpenTable table : openTables.values()) {
      Relation link = new Relation.TableLink(table.name.name(), table.editor.writeManifest(isBusy));
      if (!link.equals(table.storedLink)) {
        namespace.putRelation(table.name, link);
      }
    }
    namespace.writeRelationTrees();
  }

  private long getObjectVersion(String objectKey) {
    return objectKey.startsWith(PackId.ROOT)
        ? packVersion
        : publishedObjectVersions.getOrDefault(objectKey, version);
  }

  private long getOutputVersion(EntryContent content) {
    return findLocation(content).map(file -> getObjectVersion(file.objectKey())).orElse(version);
  }

  private void countAddedEntry(FileEntry entry) {
    addedReferences.addEntry(LazyEntry.of(entry), 1);
  }

  private OpenTable open(TableTarget target) {
    TableName name = target.name();
    OpenTable table = openTables.get(name);
    if (table == null) {
      if (!(namespace.findRelation(name).orElse(null) instanceof Relation.TableLink link)) {
        throw new ChangeRefusedException(name, "was dropped or renamed");
      }
      TableName storedName =
          new TableName(namespace.getDataset(name.dataset()).name(), link.name());
      table =
          new OpenTable(
              storedName,
              TableEditor.open(
                  namespace.getWriter(name.dataset()), version, epochSecond, link.manifest()),
              link);
      openTables.put(name, table);
    }
    if (table.editor.getTableId() != target.tableId()) {
      throw new ChangeRefusedException(name, "was replaced by another table of that name");
    }
    return table;
  }

  private OpenTable openCompatible(TableTarget target) {
    OpenTable table = open(target);
    if (!table.editor.acceptsSchema(target.schemaId())) {
      throw createSchemaRefusal(target, table.editor.getSchema());
    }
    return table;
  }

  private static ChangeRefusedException createSchemaRefusal(
      TableTarget target, TableSchema schema) {
    return new ChangeRefusedException(
        target.name(),
        "had an incompatible schema change: expected schema %d, found %d"
            .formatted(target.schemaId(), schema.id()));
  }

  private TableEditor markChanged(OpenTable table) {
    changedTables.add(table.name);
    return table.editor;
  }

  private void dropDataset(String name) {
    String key = Identifiers.normalize(name);
    if (openTables.keySet().stream()
        .anyMatch(table -> Identifiers.normalize(table.dataset()).equals(key))) {
      throw new ChangeRefusedException(name, "is not empty");
    }
    policies.removePolicies(name, Relation.Policies.ALL_TABLES);
    positions.removePositions(name);
    namespace.dropDataset(name);
  }

  private void addTable(TableName name, TableEditor editor) {
    OpenTable table = new OpenTable(claimName(name), editor, null);
    openTables.put(name, table);
    if (changedTables.add(table.name)) {
      newNames.add(name);
    }
  }

  /** Checks that {@code name} is free, and returns it with the stored spelling of its dataset. */
  private TableName claimName(TableName name) {
    Dataset dataset = namespace.getDataset(name.dataset());
    if (openTables.containsKey(name) || namespace.findRelation(name).isPresent()) {
      throw new ChangeRefusedException(name, "already exists");
    }
    return new TableName(dataset.name(), name.name());
  }

  private TableEditor removeTable(TableTarget target) {
    TableEditor editor = markChanged(open(target));
    TableSchema schema = editor.getSchema();
    // The writer may not know of a materialized view, which would lose its table.
    if (!schema.rollups().isEmpty() && schema.id() != target.schemaId()) {
      throw createSchemaRefusal(target, schema);
    }
    openTables.remove(target.name());
    namespace.putRelation(target.name(), null);
    return editor;
  }

  private void renameTable(TableTarget target, TableName newName) {
    TableEditor editor = removeTable(target);
    if (newNames.remove(target.name())) {
      // No version has a table of that name.
      changedTables.remove(target.name());
    }
    // A rename must advance the content version, by which the log of a table finds its commits.
    // The new schema id refuses earlier writers even if the table later regains its name.
    editor.setSchema(editor.getSchema().invalidateWriters());
    addTable(newName, editor);
    policies.movePolicies(target.name().dataset(), target.tableId(), newName.dataset());
  }

  private void alterTable(Change.AlterTable alter) {
    TableEditor editor = markChanged(open(alter.target()));
    if (editor.getSchema().id() != alter.target().schemaId()) {
      throw createSchemaRefusal(alter.target(), editor.getSchema());
    }
    editor.setSchema(alter.schema());
  }

  private void putView(Change.PutView view) {
    if (view.replace() && isView(view.name())) {
      dropView(view.name());
    }
    changedTables.add(claimName(view.name()));
    namespace.putRelation(
        view.name(),
        new Relation.View(
            view.name().name(),
            view.sql(),
            view.maxLengths(),
            view.postgresTemplate(),
            view.baseTable(),
            /* signature= */ null));
  }

  private void signView(Change.SignView sign) {
    if (namespace.findRelation(sign.name()).orElse(null) instanceof Relation.View view
        && view.signature() == null) {
      namespace.putRelation(sign.name(), view.withSignature(sign.signature()));
    }
  }

  private void dropView(TableName name) {
    if (!isView(name)) {
      throw new ChangeRefusedException(name, "is not an existing view");
    }
    changedTables.add(name);
    namespace.putRelation(name, null);
  }

  private boolean isView(TableName name) {
    return namespace.findRelation(name).orElse(null) instanceof Relation.View;
  }

  private void restoreEntries(Change.RestoreEntries restore) {
    TableEditor editor = markChanged(open(restore.target()));
    SharedIndex index = restore.index();
    if (index != null) {
      editor.shareIndex(index);
      sourceVersionsByTableId.put(editor.getTableId(), index.sourceVersion());
    }
    for (FileEntry entry : restore.entries()) {
      countAddedEntry(editor.addEquivalent(entry, entry.content()));
    }
  }

  private void adoptEntries(TableTarget target) {
    TableEditor editor = open(target).editor;
    if (!editor.hasSharedEntries()) {
      throw new ChangeRefusedException(target.name(), "has no shared entries");
    }
    addedReferences.addEntries(editor.adoptEntries(ENTRIES_PER_ADOPTION), 1);
    if (!editor.hasSharedEntries()) {
      adoptedTableIds.add(editor.getTableId());
    }
  }

  // Column ids are stable, so a compaction stays valid across schema changes.
  private void compact(Change.Compact compact) {
    TableEditor editor = open(compact.target()).editor;
    List<LazyEntry> removed = editor.removeEntries(compact.removed());
    if (removed.size() != compact.removed().size()) {
      throw new ChangeRefusedException(
          compact.target().name(), "was compacted by another compactor");
    }
    countRemovedEntries(editor, removed);
    if (compact.keepsSequence()) {
      FileEntry first = removed.getFirst().decode();
      for (EntryContent content : compact.contents()) {
        countAddedEntry(
            findLocation(content).equals(findLocation(first.content()))
                ? editor.addEquivalent(first, content)
                : editor.addReplacement(
                    removed,
                    content,
                    first.sequence(),
                    getOutputVersion(content),
                    first.position()));
      }
      return;
    }
    long sequence = Sequences.getEndOfVersion(compact.snapshotVersion());
    if (removed.size() == 1
        && removed.getFirst().decode().isDelete()
        && compact.contents().size() == 1
        && compact.contents().getFirst() instanceof EntryContent.EqualityDelete copy) {
      countAddedEntry(
          editor.addMovedDelete(
              removed.getFirst().decode(), copy, sequence, getOutputVersion(copy)));
      return;
    }
    long position = compact.getFirstPosition();
    for (EntryContent content : compact.contents()) {
      // A file without a deleted row is kept, and the ledger knows its object by its first version.
      Optional<FileLocation> location = findLocation(content);
      long objectVersion =
          removed.stream()
              .filter(entry -> entry.hasLocation(location))
              .mapToLong(LazyEntry::objectVersion)
              .findFirst()
              .orElseGet(() -> getOutputVersion(content));
      countAddedEntry(editor.addReplacement(removed, content, sequence, objectVersion, position));
      position += compact.positionStride();
    }
  }

  private void countRemovedEntries(TableEditor editor, List<LazyEntry> removed) {
    for (LazyEntry entry : removed) {
      if (editor.isShared(entry)) {
        removedSharedReferences.addEntry(entry, 0);
      } else {
        removedReferences.addEntry(entry, -1);
      }
    }
  }

  private static Optional<FileLocation> findLocation(EntryContent content) {
    return content.findFile().map(DataFile::location);
  }
}
