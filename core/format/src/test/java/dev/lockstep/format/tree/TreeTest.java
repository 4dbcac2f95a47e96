package dev.lockstep.format.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TreeTest {
  private static final NodeCodec<Long> LONG_CODEC =
      NodeCodec.ofLeaf(value -> Value.ofLong(value).bytes(), bytes -> new Value(bytes).toLong());
  private static final Tree<Long, Long> MAX_TREE =
      new Tree<>(new TreeType<>(4, LONG_CODEC, LONG_CODEC, value -> value, Collections::max));

  @Property(tries = 100, seed = "1")
  void agreesWithSortedMapAtEveryVersion(@ForAll long seed) {
    Random random = new Random(seed);
    PackWriter pack = new PackWriter(1, 1);
    NodeWriter writer = pack.openScope("", _ -> List.of());
    NavigableMap<Long, Long> expected = new TreeMap<>();
    Map<NodeRef, NavigableMap<Long, Long>> versions = new HashMap<>();
    NodeRef root = null;
    for (int step = 0; step < 40; step++) {
      var edits = MAX_TREE.createEdits();
      double removalShare = random.nextDouble();
      long start = random.nextLong(-100, 100);
      for (int i = random.nextInt(80); i > 0; i--) {
        long key = start + random.nextLong(60);
        Long value = random.nextDouble() < removalShare ? null : random.nextLong(1_000);
        edits.put(Value.ofLong(key).bytes(), Optional.ofNullable(value));
        expected.compute(key, (_, _) -> value);
      }
      root = MAX_TREE.update(writer, root, edits);
      versions.put(root, new TreeMap<>(expected));
    }

    byte[] stored = pack.toBytes(pack.getPackId(), ByteString.EMPTY);
    NodeReader reader =
        new NodeFetcher(
            (_, offset, length) -> Arrays.copyOfRange(stored, (int) offset, (int) offset + length));
    versions.forEach(
        (versionRoot, items) -> {
          long key = random.nextLong(-100, 160);
          assertThat(Lists.transform(MAX_TREE.listAll(reader, versionRoot), Map.Entry::getValue))
              .containsExactlyElementsOf(items.values());
          assertThat(MAX_TREE.find(reader, versionRoot, Value.ofLong(key).bytes()))
              .isEqualTo(Optional.ofNullable(items.get(key)));
          assertThat(MAX_TREE.findSummary(reader, versionRoot))
              .isEqualTo(items.values().stream().max(Long::compare));
          assertThat(
                  Lists.transform(
                      MAX_TREE.list(
                          reader,
                          versionRoot,
                          Value.ofLong(key).bytes(),
                          max -> max > 800,
                          value -> value > 800,
                          3),
                      Map.Entry::getValue))
              .isEqualTo(
                  items.tailMap(key, true).values().stream()
                      .filter(value -> value > 800)
                      .limit(3)
                      .toList());
        });
  }

  @Test
  void copiesNoLargeNeighborOfEditedItem() {
    NodeCodec<ByteString> codec = NodeCodec.ofLeaf(value -> value, bytes -> bytes);
    Tree<ByteString, TreeType.NoSummary> tree = new Tree<>(TreeType.withoutSummary(32, codec));
    PackWriter pack = new PackWriter(1, 1);
    NodeWriter writer = pack.openScope("", _ -> List.of());
    var edits = tree.createEdits();
    for (int key = 0; key < 10; key++) {
      byte[] value = new byte[key == 4 ? 1 : 2 << 20];
      edits.put(Value.ofLong(key).bytes(), Optional.of(ByteString.copyFrom(value)));
    }
    NodeRef root = tree.update(writer, null, edits);
    int oldSize = pack.toBytes(pack.getPackId(), ByteString.EMPTY).length;

    edits.clear();
    edits.put(Value.ofLong(4).bytes(), Optional.of(ByteString.EMPTY));
    root = tree.update(writer, root, edits);

    assertThat(pack.toBytes(pack.getPackId(), ByteString.EMPTY).length - oldSize).isLessThan(1_000);
    assertThat(tree.listAll(writer, root)).hasSize(10);
  }
}
