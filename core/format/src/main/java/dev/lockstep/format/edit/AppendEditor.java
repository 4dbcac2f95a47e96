package dev.lockstep.format.edit;

import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.table.EncodedContent;
import dev.lockstep.format.table.EncodedContents;
import dev.lockstep.format.table.LazyEntry;
import dev.lockstep.format.table.ManifestAppender;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.TableEditor;
import dev.lockstep.format.tree.EncodedTree;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies an {@link AppendPlan}. It stores what {@link RootEditor} would, and leaves every refusal
 * to that. Not thread-safe.
 */
final class AppendEditor {
  private static final int TYPICAL_ENTRY_BYTES = 400;

  /** {@code packOffset} is added to the offset of each file. */
  record Placement(String objectKey, int packOffset, long objectVersion) {}

  private final AppendPlan plan;
  private final Placement placement;
  private final NodeWriter writer;
  private final long version;
  private final long epochSecond;
  private final boolean isBusy;
  private final MessageReader input;
  private final ManifestAppender manifest = new ManifestAppender();
  private final MessageWriter entry = new MessageWriter(TYPICAL_ENTRY_BYTES);

  AppendEditor(
      AppendPlan plan,
      Placement placement,
      NodeWriter writer,
      long version,
      long epochSecond,
      boolean isBusy) {
    this.plan = plan;
    this.placement = placement;
    this.writer = writer;
    this.version = version;
    this.epochSecond = epochSecond;
    this.isBusy = isBusy;
    this.input = new MessageReader(plan.tables, 0, plan.tables.length);
  }

  /**
   * Returns the new root of {@code relations}. After null, the caller must roll back the pack and
   * apply the change set itself.
   */
  @Nullable NodeRef tryApply(EncodedTree<Relation> relations) {
    while (input.hasRemaining()) {
      // Only the link of a table whose name has the writer's spelling has these bytes.
      EncodedTree.Link link = relations.findLink(input.readMessage(), input.readMessage());
      long tableId = input.readVarint();
      int schemaId = (int) input.readVarint();
      int entryCount = (int) input.readVarint();
      if (link == null
          || !manifest.tryOpen(writer, link.getChild())
          || !manifest.acceptsTarget(tableId, schemaId)) {
        return null;
      }
      if (entryCount > 0) {
        link.replaceChild(
            manifest.canAppend(entryCount, isBusy)
                ? appendEntries(entryCount)
                : editTable(link.getChild(), entryCount));
      }
    }
    return relations.writeChanges(writer);
  }

  private EncodedContent readContent() {
    return EncodedContent.readMovable(input, placement.objectKey, placement.packOffset);
  }

  private NodeRef appendEntries(int entryCount) {
    List<NodeRef> entries = new ArrayList<>(entryCount);
    for (int index = 0; index < entryCount; index++) {
      EncodedContent content = readContent();
      LazyEntry.writeUserEntry(
          entry.clear(),
          Sequences.of(version, index),
          content.hasFile() ? placement.objectVersion : version,
          content,
          content.getEntryTime(epochSecond));
      entries.add(writer.writeEncoded(List.of(), entry));
    }
    NodeRef keyHashes = null;
    if (input.readVarint() != 0) {
      int start = input.skipDelimited();
      keyHashes = writer.writeEncoded(List.of(), plan.tables, start, input.getPosition());
      // Only conflict checks of the next few seconds read it.
      writer.supersede(keyHashes);
    }
    return manifest.writeManifest(writer, version, entries, keyHashes);
  }

  /** Applies a write that fills a group or reaches the file index. */
  private NodeRef editTable(NodeRef manifestRef, int entryCount) {
    List<EncodedContent> contents = new ArrayList<>(entryCount);
    for (int count = 0; count < entryCount; count++) {
      contents.add(readContent());
    }
    KeyHashes keyHashes = input.readVarint() != 0 ? KeyHashes.parse(input.readMessage()) : null;
    TableEditor editor = TableEditor.open(writer, version, epochSecond, manifestRef);
    editor.addUserEntries(
        new EncodedContents(contents, plan.requiredFeatures),
        keyHashes,
        _ -> placement.objectVersion,
        (_, _) -> {});
    return editor.writeManifest(isBusy);
  }
}
