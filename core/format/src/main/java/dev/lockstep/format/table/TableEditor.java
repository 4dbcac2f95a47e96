package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates one commit's changes to one table, and writes them as one manifest. Not thread-safe.
 */
public final class TableEditor {
  private record Stored(NodeRef ref, TableManifest manifest) {}

  private static final int TYPICAL_ENTRY_BYTES = 400;

  private final NodeWriter writer;
  private final long version;
  private final long epochSecond;
  private final long tableId;
  private final @Nullable Stored stored;
  private final EntrySetEditor entrySet;
  private final List<NodeRef> addedEntries = new ArrayList<>();
  private final MessageWriter buffer = new MessageWriter(TYPICAL_ENTRY_BYTES);
  private NodeRef schemaRef;

  // Those of the schema, or zero if it has not been read.
  private int schemaId;
  private int minCompatibleSchemaId;

  private @Nullable KeyHashes keyHashes;
  private boolean hasUnhashedFile;
  private long backlog;
  private @Nullable SharedEntries sharedEntries;
  private int entryCount;
  private boolean schemaChanged;
  private boolean modified;

  private TableEditor(
      NodeWriter writer,
      long version,
      long epochSecond,
      long tableId,
      NodeRef schemaRef,
      @Nullable Stored stored) {
    this.writer = writer;
    this.version = version;
    this.epochSecond = epochSecond;
    this.tableId = tableId;
    this.schemaRef = schemaRef;
    this.stored = stored;
    this.entrySet = new EntrySetEditor(writer, stored == null ? null : stored.manifest);
  }

  /** Starts a new table in the commit that becomes {@code version}. */
  public static TableEditor create(
      NodeWriter writer, long version, long epochSecond, long tableId, TableSchema schema) {
    TableEditor editor =
        new TableEditor(
            writer,
            version,
            epochSecond,
            tableId,
            writer.write(TableManifest.SCHEMA_CODEC, schema),
            null);
    editor.schemaChanged = true;
    return editor;
  }

  /** Opens a stored table for the commit that becomes {@code version}. */
  public static TableEditor open(
      NodeWriter writer, long version, long epochSecond, NodeRef manifestRef) {
    TableManifest manifest = TableManifest.peek(writer, manifestRef);
    TableEditor editor =
        new TableEditor(
            writer,
            version,
            epochSecond,
            manifest.tableId(),
            manifest.schema(),
            new Stored(manifestRef, manifest));
    editor.schemaId = manifest.hints().schemaId();
    editor.minCompatibleSchemaId = manifest.hints().minCompatibleSchemaId();
    editor.backlog = manifest.backlog();
    editor.sharedEntries = manifest.sharedEntries();
    return editor;
  }

  public long getTableId() {
    return tableId;
  }

  public TableSchema getSchema() {
    return writer.read(schemaRef, TableManifest.SCHEMA_CODEC);
  }

  /** Returns whether rows that were written under the schema {@code writerSchemaId} still fit. */
  public boolean acceptsSchema(int writerSchemaId) {
    if (schemaId == 0) {
      TableSchema schema = getSchema();
      schemaId = schema.id();
      minCompatibleSchemaId = schema.minCompatibleId();
    }
    return writerSchemaId >= minCompatibleSchemaId && writerSchemaId <= schemaId;
  }

  public void setSchema(TableSchema schema) {
    schemaId = schema.id();
    minCompatibleSchemaId = schema.minCompatibleId();
    schemaRef = writer.write(TableManifest.SCHEMA_CODEC, schema);
    schemaChanged = true;
  }

  /**
   * Adds a user's rows or deletes, ordered after all existing entries.
   *
   * @param objectVersions returns the version under which the ledger knows the object with a key
   * @param references receives the key and that version of each referenced object
   */
  public void addUserEntries(
      List<EntryContent> contents,
      @Nullable KeyHashes contentKeyHashes,
      ToLongFunction<String> objectVersions,
      ObjLongConsumer<String> references) {
    boolean hasFile = false;
    for (EncodedContent content : EncodedContents.listEncoded(contents)) {
      long objectVersion =
          content.hasFile() ? objectVersions.applyAsLong(content.getObjectKey()) : version;
      LazyEntry.writeUserEntry(
          buffer.clear(), allocateId(), objectVersion, content, content.getEntryTime(epochSecond));
      NodeRef ref = writer.writeEncoded(List.of(), buffer);
      entrySet.addEntry(ref, content.isPackedOrPredicate());
      addedEntries.add(ref);
      content.visitObjects(objectVersion, references);
      backlog += content.isBacklog() ? 1 : 0;
      hasFile |= content.hasFile();
      modified = true;
    }
    if (hasFile) {
      keyHashes =
          keyHashes == null || contentKeyHashes == null
              ? contentKeyHashes
              : keyHashes.union(contentKeyHashes).orElse(null);
      hasUnhashedFile |= keyHashes == null;
    }
  }

  /** Adds a compaction output, which takes the place of {@code inputs}. */
  public FileEntry addReplacement(
      List<LazyEntry> inputs,
      EntryContent content,
      long sequence,
      long objectVersion,
      long position) {
    long writeSequence =
        content.isDelete()
            ? sequence
            : inputs.stream().mapToLong(LazyEntry::writeSequence).max().orElseThrow();
    FileEntry entry =
        new FileEntry(
            allocateId(),
            sequence,
            position,
            objectVersion,
            assignObjectVersions(content),
            getEntryTime(content),
            Math.min(sequence, writeSequence));
    addEntry(entry);
    return entry;
  }

  /** Adds a removed or restored entry again, with {@code content} that has the same rows. */
  public FileEntry addEquivalent(FileEntry removed, EntryContent content) {
    FileEntry entry =
        new FileEntry(
            allocateId(),
            removed.sequence(),
            removed.position(),
            removed.objectVersion(),
            assignObjectVersions(content),
            removed.epochSecond(),
            removed.writeSequence());
    addEntry(entry);
    return entry;
  }

  /** Gives a table that this commit creates the entries of {@code index}. */
  public void shareIndex(SharedIndex index) {
    checkState(stored == null, "tableId=%s exists already", tableId);
    entrySet.shareIndex(index.root());
    sharedEntries = new SharedEntries(version, ByteString.EMPTY);
    backlog += index.backlog();
  }

  public boolean hasSharedEntries() {
    return sharedEntries != null;
  }

  /**
   * Returns whether the ledger lacks the references of {@code entry}, which this table has or had.
   */
  public boolean isShared(LazyEntry entry) {
    return sharedEntries != null && sharedEntries.contains(entry.decode());
  }

  /** Makes up to {@code limit} shared entries the table's own, and returns them. */
  public List<FileEntry> adoptEntries(int limit) {
    SharedEntries shared = requireNonNull(sharedEntries);
    List<FileEntry> entries = entrySet.copyEntries(shared.fromKey(), limit + 1);
    sharedEntries =
        entries.size() > limit
            ? new SharedEntries(shared.beforeVersion(), entries.getLast().getKey().toBytes())
            : null;
    modified = true;
    return entries.stream().limit(limit).filter(shared::contains).toList();
  }

  private EntryContent assignObjectVersions(EntryContent content) {
    return content.mapFiles(file -> file.assignObjectVersions(version));
  }

  /** Adds the {@code copy} of a removed {@code delete}, which is due at the same time. */
  public FileEntry addMovedDelete(
      FileEntry delete, EntryContent copy, long sequence, long objectVersion) {
    FileEntry entry =
        new FileEntry(
            allocateId(), sequence, delete.position(), objectVersion, copy, delete.epochSecond());
    addEntry(entry);
    return entry;
  }

  private long getEntryTime(EntryContent content) {
    return content
            .findRows()
            .filter(file -> file.location().isPacked() && !file.mayHaveClientDescription())
            .isPresent()
        ? 0
        : epochSecond;
  }

  private long allocateId() {
    return Sequences.of(version, entryCount++);
  }

  private void addEntry(FileEntry entry) {
    backlog += entry.isBacklog() ? 1 : 0;
    modified = true;
    byte[] payload = entry.toProto().toByteArray();
    entrySet.addEntry(
        writer.writeEncoded(List.of(), payload, 0, payload.length),
        LazyEntry.of(entry).isPackedOrPredicate());
  }

  /** Removes the entries among {@code keys} that exist, and returns them. */
  public List<LazyEntry> removeEntries(Collection<FileEntry.Key> keys) {
    List<LazyEntry> removed = entrySet.removeEntries(keys);
    for (LazyEntry entry : removed) {
      backlog -= entry.isBacklog() ? 1 : 0;
    }
    modified = true;
    return removed;
  }

  /**
   * Writes the new manifest, unless nothing changed, and returns its reference. Call it once.
   *
   * @param isBusy whether the sequencer takes hundreds of commits a second
   */
  public NodeRef writeManifest(boolean isBusy) {
    if (stored != null && !modified && !schemaChanged) {
      return stored.ref;
    }
    NodeRef index = entrySet.writeNodes(isBusy);
    if (stored != null) {
      writer.supersede(stored.ref);
    }
    TableManifest manifest =
        new TableManifest(
            tableId,
            schemaRef,
            index,
            entrySet.getGroups(),
            entrySet.getRecentEntries(),
            backlog,
            writeLastChange(),
            sharedEntries,
            new TableManifest.EditHints(
                schemaId, minCompatibleSchemaId, entrySet.hasGroupableRecentEntries()));
    return writer.writeEncoded(manifest.getChildren(), manifest.writePayload(buffer.clear()));
  }

  private TableManifest.LastChange writeLastChange() {
    if (stored != null && addedEntries.isEmpty() && !schemaChanged) {
      return stored.manifest.lastChange();
    }
    NodeRef keyHashesRef = null;
    if (keyHashes != null && !hasUnhashedFile) {
      keyHashesRef = writer.writeEncoded(List.of(), keyHashes.writeFields(buffer.clear()));
      // Only conflict checks of the next few seconds read it.
      writer.supersede(keyHashesRef);
    }
    return new TableManifest.LastChange(
        version,
        schemaChanged,
        addedEntries,
        keyHashesRef,
        stored == null ? null : stored.ref,
        stored == null ? 0 : stored.manifest.lastChange().version());
  }
}
