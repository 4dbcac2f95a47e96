package dev.lockstep.format.pack;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeCacheTest {
  private final Random random = new Random(1);
  private final NodeCache cache = new NodeCache((_, _, _) -> new byte[0], 16 << 20);
  private final List<NodeRef> refs = new ArrayList<>();
  private final List<ByteString> contents = new ArrayList<>();

  @Test
  void keepsQuietNodeAndRecentlySupersededOnes() {
    addNode(/* isSuperseded= */ false);
    for (int count = 0; count < 20_000; count++) {
      addNode(/* isSuperseded= */ true);
    }

    assertThat(isCached(0)).isTrue();
    assertThat(IntStream.range(1, 10_000).filter(this::isCached)).isEmpty();
    assertThat(IntStream.range(10_000, 20_000).filter(this::isCached).count()).isGreaterThan(4500);
  }

  @Test
  void keepsSupersededNodesThatAreReadRepeatedly() {
    for (int count = 0; count < 5000; count++) {
      addNode(/* isSuperseded= */ true);
    }
    for (int round = 0; round < 5; round++) {
      assertThat(IntStream.range(1000, 5000).filter(this::isCached).count()).isGreaterThan(3900);
    }

    assertThat(IntStream.range(0, 1000).filter(this::isCached).count()).isGreaterThan(950);
  }

  @Test
  void evictsUnreadNodesFirst() {
    for (int count = 0; count < 30_000; count++) {
      addNode(/* isSuperseded= */ false);
      if (count >= 10_000) {
        assertThat(isCached(10_000)).isTrue();
      }
    }

    assertThat(IntStream.range(0, 30_000).filter(this::isCached).count()).isBetween(5000L, 6000L);
  }

  @Test
  void keepsUnreadSmallNodesWhileIndexLeavesExceedTheCache() {
    for (int count = 0; count < 2000; count++) {
      addNode(/* isSuperseded= */ false);
    }
    NodeCodec<ByteString> codec = NodeCodec.ofLeaf(bytes -> bytes, bytes -> bytes);
    ByteString leaf = Node.encode(codec, ByteString.copyFrom(new byte[4000])).toBytes();
    for (int count = 0; count < 5000; count++) {
      addNode(leaf, /* isSuperseded= */ false);
    }

    assertThat(IntStream.range(0, 2000).filter(this::isCached).count()).isEqualTo(2000);
    assertThat(IntStream.range(2000, 7000).filter(this::isCached).count()).isBetween(200L, 400L);
  }

  @Test
  void keepsUnreadSmallNodesWhileGroupedNodesExceedTheCache() {
    for (int count = 0; count < 2000; count++) {
      addNode(/* isSuperseded= */ false);
    }
    NodeCodec<ByteString> codec = NodeCodec.ofLeaf(bytes -> bytes, bytes -> bytes);
    for (int sequence = 0; sequence < 3000; sequence++) {
      PackWriter pack = new PackWriter(/* epoch= */ 2, sequence);
      NodeWriter writer = pack.openScope("", cache);
      writer.write(
          NodeCodec.GROUP,
          Stream.generate(() -> writer.write(codec, ByteString.copyFrom(new byte[300])))
              .limit(10)
              .toList());
      cache.add(pack.getNodes());
    }

    assertThat(IntStream.range(0, 2000).filter(this::isCached).count()).isEqualTo(2000);
  }

  private void addNode(boolean isSuperseded) {
    byte[] bytes = new byte[random.nextInt(1, 600)];
    random.nextBytes(bytes);
    addNode(ByteString.copyFrom(bytes), isSuperseded);
  }

  private void addNode(ByteString content, boolean isSuperseded) {
    int index = refs.size();
    NodeRef ref =
        NodeRef.create(
            new PackId(index % 2 == 0, index / 2 % 2, index / 8),
            index / 4 % 2,
            content.size(),
            Checksums.compute(content.toByteArray()),
            List.of());
    refs.add(ref);
    contents.add(content);
    cache.add(
        new NodeBatch(
            Map.of(ref, Node.parse(ref, content)), isSuperseded ? List.of(ref) : List.of()));
  }

  private boolean isCached(int index) {
    try {
      assertThat((Object) cache.getCachedOnlyReader().readNode(refs.get(index)).toBytes())
          .isEqualTo(contents.get(index));
      return true;
    } catch (NodeNotCachedException _) {
      return false;
    }
  }
}
