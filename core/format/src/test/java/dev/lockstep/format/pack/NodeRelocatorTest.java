package dev.lockstep.format.pack;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeRelocatorTest {
  @Test
  void prefetchesOnlyFromASourceThatMayBlock() {
    NodeCache cache = new NodeCache((_, _, _) -> new byte[0], 16 << 20);
    PackWriter oldPack = new PackWriter(1, 1);
    NodeCodec<ByteString> codec = NodeCodec.ofLeaf(bytes -> bytes, bytes -> bytes);
    NodeRef ref = oldPack.openScope("", cache).write(codec, ByteString.copyFromUtf8("leaf"));
    cache.add(oldPack.getNodes());
    Node node = requireNonNull(cache.findCached(ref));
    node.wasRead = false;

    prefetchNode(new PinnedNodes().createReader(cache.getCachedOnlyReader()), ref);
    assertThat(node.wasRead).isFalse();

    prefetchNode(new PinnedNodes().createReader(cache), ref);
    assertThat(node.wasRead).isTrue();
  }

  private static void prefetchNode(NodeReader source, NodeRef ref) {
    new NodeRelocator(new PackWriter(1, 2), source, 2, 0).prefetch(List.of(ref));
  }
}
