package dev.lockstep.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.proto.TableProtos;
import dev.lockstep.format.table.TableManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageWriterTest {
  private final Random random = new Random(1);

  @Test
  void encodesManifestsExactlyAsGeneratedCodeDoes() {
    for (int round = 0; round < 1_000; round++) {
      List<NodeRef> added = Stream.generate(this::generateRef).limit(random.nextInt(40)).toList();
      var change =
          new TableManifest.LastChange(
              generateNumber(),
              random.nextBoolean(),
              added,
              random.nextBoolean() ? generateRef() : null,
              random.nextBoolean() ? generateRef() : null,
              generateNumber());
      NodeRef index = random.nextBoolean() ? generateRef() : null;
      List<NodeRef> groups = Stream.generate(this::generateRef).limit(random.nextInt(3)).toList();
      boolean areAddedRecent = random.nextBoolean();
      List<NodeRef> recent = new ArrayList<>(List.of(generateRef()));
      recent.addAll(areAddedRecent ? added : List.of());
      var manifest =
          new TableManifest(
              generateNumber(),
              generateRef(),
              index,
              groups,
              recent,
              generateNumber(),
              change,
              null,
              new TableManifest.EditHints(
                  random.nextInt(300), random.nextInt(3), random.nextBoolean()));

      ByteString expected =
          TableProtos.TableManifest.newBuilder()
              .setTableId(manifest.tableId())
              .setHasIndex(index != null)
              .setBacklog(manifest.backlog())
              .setContentVersion(change.version())
              .setSchemaChanged(change.schemaChanged())
              .addAllAddedEntries(NodeRef.encodeAll(areAddedRecent ? List.of() : added))
              .setAddedChildCount(areAddedRecent ? added.size() : 0)
              .setSchemaId(manifest.hints().schemaId())
              .setMinCompatibleSchemaId(manifest.hints().minCompatibleSchemaId())
              .setHasGroupableRecentEntries(manifest.hints().hasGroupableRecentEntries())
              .setGroupCount(groups.size())
              .addAllKeyHashes(NodeRef.encode(change.keyHashes()))
              .addAllParent(NodeRef.encode(change.parent()))
              .setParentContentVersion(change.parentVersion())
              .build()
              .toByteString();
      List<NodeRef> children = new ArrayList<>();
      assertThat(TableManifest.CODEC.encode(manifest, children)).isEqualTo(expected);
      assertThat(TableManifest.CODEC.decode(expected, children.iterator())).isEqualTo(manifest);
    }
  }

  /** Returns a number of any length as a varint, zero included. */
  private long generateNumber() {
    return random.nextLong() >>> random.nextInt(Long.SIZE);
  }

  private NodeRef generateRef() {
    PackId pack = new PackId(random.nextBoolean(), random.nextInt(300), generateNumber() >>> 2);
    return new NodeRef(
        pack,
        random.nextInt(1 << 22),
        random.nextInt(1 << 12),
        random.nextInt(),
        pack.sequence(),
        NodeRef.NONE,
        generateNumber());
  }
}
