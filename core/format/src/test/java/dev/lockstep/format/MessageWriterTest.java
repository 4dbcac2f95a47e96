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
      var manifest =
          new TableManifest(
              generateNumber(), generateRef(), index, added, generateNumber(), change);

      ByteString expected =
          TableProtos.TableManifest.newBuilder()
              .setTableId(manifest.tableId())
              .setHasIndex(index != null)
              .setBacklog(manifest.backlog())
              .setContentVersion(change.version())
              .setSchemaChanged(change.schemaChanged())
              .addAllAddedEntries(NodeRef.encodeAll(added))
              .addAllKeyHashes(NodeRef.encode(change.keyHashes()))
              .addAllParent(NodeRef.encode(change.parent()))
              .setParentContentVersion(change.parentVersion())
              .build()
              .toByteString();
      assertThat(TableManifest.CODEC.encode(manifest, new ArrayList<>())).isEqualTo(expected);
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
