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
import static dev.lockstep.format.proto.TableProtos.TableManifest.TABLE_ID_FIELD_NUMBER;
import static java.util.Objects.requireNonNull;

import dev.lockstep.format.pack.CompactRefs;
import dev.lockstep.format.pack.EncodedChildren;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.proto.PackProtos;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The common case of {@link TableEditor}, without its objects: a few packed entries join the recent
 * ones of a manifest, whose other children are copied as bytes. One instance edits the tables of a
 * commit in turn. See journal/byte-manifests.md. Not thread-safe.
 */
public final class ManifestAppender {
  private static final int TYPICAL_PAYLOAD_BYTES = 160;

  private final MessageWriter payload = new MessageWriter(TYPICAL_PAYLOAD_BYTES);

  // Of the open manifest.
  private @Nullable NodeRef ref;
  private @Nullable EncodedChildren children;
  private long tableId;
  private boolean hasIndex;
  private long contentVersion;
  private long backlog;
  private int groupCount;
  private int schemaId;
  private int minCompatibleSchemaId;
  private boolean hasGroupableRecentEntries;

  /** Returns false if the manifest has something that only a {@link TableEditor} preserves. */
  public boolean tryOpen(NodeReader reader, NodeRef manifestRef) {
    MessageReader node = reader.peekNode(manifestRef).openEnvelope();
    ref = manifestRef;
    children = CompactRefs.scanChildren(node);
    if (children == null || node.readFieldNumber() != PackProtos.Node.PAYLOAD_FIELD_NUMBER) {
      return false;
    }
    tableId = 0;
    hasIndex = false;
    contentVersion = 0;
    backlog = 0;
    groupCount = 0;
    schemaId = 0;
    minCompatibleSchemaId = 0;
    hasGroupableRecentEntries = false;
    for (MessageReader fields = node.readMessage(); fields.hasRemaining(); ) {
      switch (fields.readFieldNumber()) {
        case TABLE_ID_FIELD_NUMBER -> tableId = fields.readFixed64();
        case HAS_INDEX_FIELD_NUMBER -> hasIndex = fields.readVarint() != 0;
        case CONTENT_VERSION_FIELD_NUMBER -> contentVersion = fields.readVarint();
        case BACKLOG_FIELD_NUMBER -> backlog = fields.readVarint();
        case GROUP_COUNT_FIELD_NUMBER -> groupCount = (int) fields.readVarint();
        case SCHEMA_ID_FIELD_NUMBER -> schemaId = (int) fields.readVarint();
        case MIN_COMPATIBLE_SCHEMA_ID_FIELD_NUMBER ->
            minCompatibleSchemaId = (int) fields.readVarint();
        case HAS_GROUPABLE_RECENT_ENTRIES_FIELD_NUMBER ->
            hasGroupableRecentEntries = fields.readVarint() != 0;
        // These describe the previous commit.
        case SCHEMA_CHANGED_FIELD_NUMBER,
            ADDED_ENTRIES_FIELD_NUMBER,
            KEY_HASHES_FIELD_NUMBER,
            PARENT_FIELD_NUMBER,
            PARENT_CONTENT_VERSION_FIELD_NUMBER,
            ADDED_CHILD_COUNT_FIELD_NUMBER ->
            fields.skipValue();
        default -> {
          return false;
        }
      }
    }
    return schemaId != 0;
  }

  /** Returns whether the open table has {@code expectedId}, and accepts {@code writerSchemaId}. */
  public boolean acceptsTarget(long expectedId, int writerSchemaId) {
    return tableId == expectedId
        && writerSchemaId >= minCompatibleSchemaId
        && writerSchemaId <= schemaId;
  }

  /** Returns whether {@code entryCount} more recent entries need neither a group nor the index. */
  public boolean canAppend(int entryCount, boolean isBusy) {
    int recentCount = requireNonNull(children).count() - (hasIndex ? 2 : 1) - groupCount;
    return !EntrySetEditor.mustMoveEntries(groupCount, recentCount + entryCount, isBusy);
  }

  /** Writes the successor of the open manifest. Each of {@code entries} may join a group. */
  public NodeRef writeManifest(
      NodeWriter writer, long version, List<NodeRef> entries, @Nullable NodeRef keyHashes) {
    NodeRef parent = requireNonNull(ref);
    writer.supersede(parent);
    payload
        .clear()
        .writeFixed64(TABLE_ID_FIELD_NUMBER, tableId)
        .writeBoolean(HAS_INDEX_FIELD_NUMBER, hasIndex)
        .writeUnsigned(CONTENT_VERSION_FIELD_NUMBER, version)
        .writeRefs(KEY_HASHES_FIELD_NUMBER, keyHashes == null ? List.of() : List.of(keyHashes))
        .writeRefs(PARENT_FIELD_NUMBER, List.of(parent))
        .writeUnsigned(PARENT_CONTENT_VERSION_FIELD_NUMBER, contentVersion)
        .writeUnsigned(BACKLOG_FIELD_NUMBER, backlog + entries.size())
        .writeUnsigned(GROUP_COUNT_FIELD_NUMBER, groupCount)
        .writeUnsigned(ADDED_CHILD_COUNT_FIELD_NUMBER, entries.size())
        .writeUnsigned(SCHEMA_ID_FIELD_NUMBER, schemaId)
        .writeUnsigned(MIN_COMPATIBLE_SCHEMA_ID_FIELD_NUMBER, minCompatibleSchemaId)
        .writeBoolean(HAS_GROUPABLE_RECENT_ENTRIES_FIELD_NUMBER, hasGroupableRecentEntries);
    return writer.writeExtended(requireNonNull(children), entries, payload);
  }
}
