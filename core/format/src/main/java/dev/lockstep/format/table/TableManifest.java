package dev.lockstep.format.table;

import static dev.lockstep.format.proto.TableProtos.TableManifest.ADDED_CHILD_COUNT_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.ADDED_ENTRIES_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.BACKLOG_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.CONTENT_VERSION_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.GROUP_COUNT_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.HAS_GROUPABLE_RECENT_ENTRIES_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.HAS_INDEX_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.KEY_HASHES_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.MIN_COMPATIBLE_SCHEMA_ID_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.PARENT_CONTENT_VERSION_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.PARENT_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.SCHEMA_CHANGED_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.SCHEMA_ID_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.SHARED_BEFORE_VERSION_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.SHARED_FROM_KEY_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.TableManifest.TABLE_ID_FIELD_NUMBER;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.SchemaProtos;
import dev.lockstep.format.proto.TableProtos;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table. The schema and the entries are references, written once, so that a commit
 * rewrites only this small node.
 *
 * @param index the root of the tree of older entries
 * @param groups a few nodes whose children are entries that will probably never reach the index
 * @param recentEntries a bounded buffer of entries that are neither in the index nor in a group
 * @param backlog the number of entries that await their first compaction
 */
public record TableManifest(
    long tableId,
    NodeRef schema,
    @Nullable NodeRef index,
    List<NodeRef> groups,
    List<NodeRef> recentEntries,
    long backlog,
    LastChange lastChange,
    @Nullable SharedEntries sharedEntries,
    EditHints hints) {
  /**
   * What the next commit would otherwise read from the children. Before format version 6 all are
   * unknown, which is zero or false.
   *
   * @param hasGroupableRecentEntries whether every recent entry may join a group
   */
  public record EditHints(
      int schemaId, int minCompatibleSchemaId, boolean hasGroupableRecentEntries) {}

  /**
   * The latest user commit to the table. Maintenance copies it unchanged, so the chain of parents
   * skips maintenance. All of its references are weak.
   *
   * @param parent the manifest before that commit; null if the commit created the table
   * @param parentVersion the {@code version} of the parent's last change
   */
  public record LastChange(
      long version,
      boolean schemaChanged,
      List<NodeRef> addedEntries,
      @Nullable NodeRef keyHashes,
      @Nullable NodeRef parent,
      long parentVersion) {
    Stream<NodeRef> streamContentRefs() {
      return Stream.concat(addedEntries.stream(), Stream.ofNullable(keyHashes));
    }

    /** Returns the encoded size of the entries and key hashes, without reading them. */
    public long getContentBytes() {
      return streamContentRefs().mapToLong(NodeRef::length).sum();
    }
  }

  private static final int TYPICAL_PAYLOAD_BYTES = 160;

  /** A larger key of {@link #DECODED_ENTRIES} would be heap that no cache accounts for. */
  private static final int MAX_SHARED_ENTRY_BYTES = 4 << 10;

  /** An entry is stored in its own node, and again in each rewrite of its index leaf. */
  private static final Map<ByteString, FileEntry> DECODED_ENTRIES =
      new MapMaker().concurrencyLevel(64).weakValues().makeMap();

  static final NodeCodec<TableSchema> SCHEMA_CODEC =
      NodeCodec.ofLeaf(
          schema -> schema.toProto().toByteString(),
          bytes -> TableSchema.fromProto(Messages.parse(SchemaProtos.TableSchema.parser(), bytes)));

  public static final NodeCodec<FileEntry> ENTRY_CODEC =
      NodeCodec.ofLeaf(entry -> entry.toProto().toByteString(), TableManifest::decodeEntry);

  static final NodeCodec<KeyHashes> KEY_HASHES_CODEC =
      NodeCodec.ofLeaf(KeyHashes::toBytes, KeyHashes::fromBytes);

  public static final Tree<FileEntry, EntrySummary> FILE_INDEX =
      new Tree<>(
          new TreeType<>(
              16, ENTRY_CODEC, EntrySummary.CODEC, EntrySummary::of, EntrySummary::merge));

  public static final NodeCodec<TableManifest> CODEC =
      new NodeCodec<>() {
        @Override
        public ByteString encode(TableManifest manifest, List<NodeRef> children) {
          children.addAll(manifest.getChildren());
          return manifest.writePayload(new MessageWriter(TYPICAL_PAYLOAD_BYTES)).toByteString();
        }

        @Override
        public TableManifest decode(ByteString payload, Iterator<NodeRef> children) {
          return parse(MessageReader.copyOf(payload), ImmutableList.copyOf(children));
        }
      };

  /** Reads a manifest that the caller is about to replace, and leaves no object in a cache. */
  public static TableManifest peek(NodeReader reader, NodeRef ref) {
    Node node = reader.peekNode(ref);
    return parse(node.openPayload(), node.getChildren());
  }

  private static TableManifest parse(MessageReader payload, List<NodeRef> children) {
    long tableId = 0;
    boolean hasIndex = false;
    long version = 0;
    boolean schemaChanged = false;
    List<NodeRef> added = List.of();
    NodeRef keyHashes = null;
    NodeRef parent = null;
    long parentVersion = 0;
    long backlog = 0;
    int groupCount = 0;
    int schemaId = 0;
    int minCompatibleId = 0;
    boolean isGroupable = false;
    long sharedBeforeVersion = 0;
    ByteString sharedFromKey = ByteString.EMPTY;
    while (payload.hasRemaining()) {
      switch (payload.readFieldNumber()) {
        case TABLE_ID_FIELD_NUMBER -> tableId = payload.readFixed64();
        case HAS_INDEX_FIELD_NUMBER -> hasIndex = payload.readVarint() != 0;
        case CONTENT_VERSION_FIELD_NUMBER -> version = payload.readVarint();
        case SCHEMA_CHANGED_FIELD_NUMBER -> schemaChanged = payload.readVarint() != 0;
        case ADDED_ENTRIES_FIELD_NUMBER -> added = NodeRef.readAll(payload.readMessage());
        case KEY_HASHES_FIELD_NUMBER -> keyHashes = NodeRef.read(payload.readMessage());
        case PARENT_FIELD_NUMBER -> parent = NodeRef.read(payload.readMessage());
        case PARENT_CONTENT_VERSION_FIELD_NUMBER -> parentVersion = payload.readVarint();
        case BACKLOG_FIELD_NUMBER -> backlog = payload.readVarint();
        case GROUP_COUNT_FIELD_NUMBER -> groupCount = (int) payload.readVarint();
        case ADDED_CHILD_COUNT_FIELD_NUMBER ->
            added = children.subList(children.size() - (int) payload.readVarint(), children.size());
        case SCHEMA_ID_FIELD_NUMBER -> schemaId = (int) payload.readVarint();
        case MIN_COMPATIBLE_SCHEMA_ID_FIELD_NUMBER -> minCompatibleId = (int) payload.readVarint();
        case HAS_GROUPABLE_RECENT_ENTRIES_FIELD_NUMBER -> isGroupable = payload.readVarint() != 0;
        case SHARED_BEFORE_VERSION_FIELD_NUMBER -> sharedBeforeVersion = payload.readVarint();
        case SHARED_FROM_KEY_FIELD_NUMBER -> sharedFromKey = payload.readBytes();
        default -> payload.skipValue();
      }
    }
    int groupStart = hasIndex ? 2 : 1;
    return new TableManifest(
        tableId,
        children.getFirst(),
        hasIndex ? children.get(1) : null,
        children.subList(groupStart, groupStart + groupCount),
        children.subList(groupStart + groupCount, children.size()),
        backlog,
        new LastChange(version, schemaChanged, added, keyHashes, parent, parentVersion),
        sharedBeforeVersion == 0 ? null : new SharedEntries(sharedBeforeVersion, sharedFromKey),
        new EditHints(schemaId, minCompatibleId, isGroupable));
  }

  MessageWriter writePayload(MessageWriter message) {
    int addedChildCount = countAddedChildren();
    message
        .writeFixed64(TABLE_ID_FIELD_NUMBER, tableId)
        .writeBoolean(HAS_INDEX_FIELD_NUMBER, index != null)
        .writeUnsigned(CONTENT_VERSION_FIELD_NUMBER, lastChange.version)
        .writeBoolean(SCHEMA_CHANGED_FIELD_NUMBER, lastChange.schemaChanged)
        .writeRefs(
            ADDED_ENTRIES_FIELD_NUMBER, addedChildCount > 0 ? List.of() : lastChange.addedEntries)
        .writeRefs(KEY_HASHES_FIELD_NUMBER, toList(lastChange.keyHashes))
        .writeRefs(PARENT_FIELD_NUMBER, toList(lastChange.parent))
        .writeUnsigned(PARENT_CONTENT_VERSION_FIELD_NUMBER, lastChange.parentVersion)
        .writeUnsigned(BACKLOG_FIELD_NUMBER, backlog)
        .writeUnsigned(GROUP_COUNT_FIELD_NUMBER, groups.size())
        .writeUnsigned(ADDED_CHILD_COUNT_FIELD_NUMBER, addedChildCount)
        .writeUnsigned(SCHEMA_ID_FIELD_NUMBER, hints.schemaId)
        .writeUnsigned(MIN_COMPATIBLE_SCHEMA_ID_FIELD_NUMBER, hints.minCompatibleSchemaId)
        .writeBoolean(HAS_GROUPABLE_RECENT_ENTRIES_FIELD_NUMBER, hints.hasGroupableRecentEntries);
    return sharedEntries == null
        ? message
        : message
            .writeUnsigned(SHARED_BEFORE_VERSION_FIELD_NUMBER, sharedEntries.beforeVersion())
            .writeBytes(SHARED_FROM_KEY_FIELD_NUMBER, sharedEntries.fromKey());
  }

  private static FileEntry decodeEntry(ByteString bytes) {
    boolean isShared = bytes.size() <= MAX_SHARED_ENTRY_BYTES;
    FileEntry entry = isShared ? DECODED_ENTRIES.get(bytes) : null;
    if (entry == null) {
      entry = FileEntry.fromProto(Messages.parse(TableProtos.FileEntry.parser(), bytes));
      if (isShared) {
        DECODED_ENTRIES.put(bytes, entry);
      }
    }
    return entry;
  }

  private static List<NodeRef> toList(@Nullable NodeRef ref) {
    return ref == null ? List.of() : List.of(ref);
  }

  /** Returns the number of added entries if they are the last children, and otherwise zero. */
  private int countAddedChildren() {
    List<NodeRef> added = lastChange.addedEntries;
    int start = recentEntries.size() - added.size();
    return start >= 0 && recentEntries.subList(start, recentEntries.size()).equals(added)
        ? added.size()
        : 0;
  }

  List<NodeRef> getChildren() {
    List<NodeRef> children = new ArrayList<>(groups.size() + recentEntries.size() + 2);
    children.add(schema);
    if (index != null) {
      children.add(index);
    }
    children.addAll(groups);
    children.addAll(recentEntries);
    return children;
  }
}
