package dev.lockstep.format.edit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EncodedContent;
import dev.lockstep.format.table.EncodedContents;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A commit that only adds small entries to tables of one dataset, with all files in one pack. Its
 * request's thread flattens it into arrays, because the serial section would take a cache miss on
 * each of the hundreds of objects of a change set. See journal/byte-manifests.md. Immutable.
 */
public final class AppendPlan {
  /** Leaves room for the header, below the largest entry that may join a group. */
  private static final int MAX_CONTENT_BYTES = 3 << 10;

  /** The attached pack is copied whole, so it may hold little besides the files. */
  private static final int MAX_UNUSED_PACK_BYTES = 64;

  private static final int TYPICAL_TABLE_BYTES = 400;

  final ChangeSet changeSet;
  final @Nullable AttachedPack attachedPack;
  final FeatureSet requiredFeatures;

  /** As the writer spells it. */
  final String dataset;

  /** The tables of the writes, in order. */
  final List<TableName> changedTables;

  /** That of all files, or empty if there is none. */
  final String objectKey;

  final int fileCount;

  /**
   * For each write, and then each other table that was read: its key and {@code Relation}, its id
   * and schema id, and its number of entries. Each entry has its kind, its file's offset, and its
   * bytes. A write ends with its key hashes, if any.
   */
  final byte[] tables;

  private AppendPlan(
      ChangeSet changeSet, @Nullable AttachedPack attachedPack, String objectKey, int fileCount) {
    this.changeSet = changeSet;
    this.attachedPack = attachedPack;
    this.requiredFeatures = changeSet.getRequiredFeatures();
    this.objectKey = objectKey;
    this.fileCount = fileCount;
    List<Change.WriteRows> writes = changeSet.listWrites();
    this.changedTables = writes.stream().map(write -> write.target().name()).toList();
    this.dataset = changedTables.getFirst().dataset();

    MessageWriter output = new MessageWriter(TYPICAL_TABLE_BYTES * writes.size());
    Set<TableTarget> targets = new HashSet<>();
    for (Change.WriteRows write : writes) {
      targets.add(write.target());
      encodeWrite(output, write);
    }
    for (TableRead read : changeSet.readSet().reads()) {
      if (targets.add(read.target())) {
        encodeTarget(output, read.target(), /* entryCount= */ 0);
      }
    }
    this.tables = output.toByteArray();
  }

  /** Returns null for any other kind of commit. */
  public static @Nullable AppendPlan tryCreate(
      ChangeSet changeSet, @Nullable AttachedPack attachedPack) {
    List<Change.WriteRows> writes = changeSet.listWrites();
    if (writes.isEmpty()
        || writes.size() < changeSet.changes().size()
        || !changeSet.readSet().definitions().isEmpty()) {
      return null;
    }
    String dataset = writes.getFirst().target().name().dataset();
    Set<Long> tableIds = new HashSet<>();
    String objectKey = "";
    int fileCount = 0;
    long fileBytes = 0;
    for (Change.WriteRows write : writes) {
      if (write.contents().isEmpty()
          || !write.target().name().dataset().equals(dataset)
          || !tableIds.add(write.target().tableId())) {
        return null;
      }
      for (EncodedContent content : EncodedContents.listEncoded(write.contents())) {
        if (content.hasFile()) {
          objectKey = fileCount++ == 0 ? content.getObjectKey() : objectKey;
          fileBytes += content.getFileBytes();
        }
        if (content.getEncodedBytes() > MAX_CONTENT_BYTES
            || (content.hasFile() && !content.isPlainFileOfDataPack(objectKey))) {
          return null;
        }
      }
    }
    for (TableRead read : changeSet.readSet().reads()) {
      if (!read.target().name().dataset().equals(dataset)) {
        return null;
      }
    }
    if (attachedPack == null || !attachedPack.objectKey().equals(objectKey)) {
      return new AppendPlan(changeSet, null, objectKey, fileCount);
    }
    return attachedPack.content().size() > fileBytes + MAX_UNUSED_PACK_BYTES
        ? null
        : new AppendPlan(changeSet, attachedPack, objectKey, fileCount);
  }

  private static void encodeWrite(MessageWriter output, Change.WriteRows write) {
    encodeTarget(output, write.target(), write.contents().size());
    boolean hasFile = false;
    for (EncodedContent content : EncodedContents.listEncoded(write.contents())) {
      content.writeMovable(output);
      hasFile |= content.hasFile();
    }
    KeyHashes keyHashes = hasFile ? write.keyHashes() : null;
    output.writeRawVarint(keyHashes == null ? 0 : 1);
    if (keyHashes != null) {
      output.writeRawDelimited(keyHashes.toBytes());
    }
  }

  private static void encodeTarget(MessageWriter output, TableTarget target, int entryCount) {
    String name = target.name().name();
    output
        .writeRawDelimited(Dataset.toKey(name))
        .writeRawDelimited(RootProtos.Relation.newBuilder().setName(name).build().toByteString())
        .writeRawVarint(target.tableId())
        .writeRawVarint(target.schemaId())
        .writeRawVarint(entryCount);
  }

  /**
   * Returns the contents of the write at {@code index}, with the attached pack at that location.
   */
  List<EncodedContent> moveContents(int index, String newObjectKey, long packOffset) {
    List<EncodedContent> contents = new ArrayList<>();
    for (EncodedContent content :
        EncodedContents.listEncoded(changeSet.changes().get(index).listContents())) {
      contents.add(
          content.hasFile()
              ? content.moveFile(newObjectKey, packOffset + content.getOffset())
              : content);
    }
    return contents;
  }

  /** Returns the files of the attached pack, which is at {@code packOffset} of {@code packKey}. */
  List<EmbeddedFile> listEmbeddedFiles(String packKey, int packOffset) {
    ByteString content = requireNonNull(attachedPack).content();
    List<EmbeddedFile> files = new ArrayList<>(fileCount);
    for (int index = 0; index < changedTables.size(); index++) {
      for (EncodedContent file : moveContents(index, packKey, packOffset)) {
        if (file.hasFile()) {
          int start = Math.toIntExact(file.getOffset() - packOffset);
          ByteString bytes = content.substring(start, Math.toIntExact(start + file.getFileBytes()));
          files.add(new EmbeddedFile(changedTables.get(index), file, bytes));
        }
      }
    }
    return files;
  }
}
