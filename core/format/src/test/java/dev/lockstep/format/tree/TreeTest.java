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
  private static final TreeType<Long, Long> MAX_TYPE =
      new TreeType<>(4, LONG_CODEC, LONG_CODEC, value -> value, Collections::max);

  @Property(tries = 200, seed = "1")
  void agreesWithSortedMapAtEveryVersion(@ForAll long seed, @ForAll boolean hasAscendingKeys) {
    Tree<Long, Long> tree =
        hasAscendingKeys ? Tree.createForAscendingKeys(MAX_TYPE) : new Tree<>(MAX_TYPE);
    Random random = new Random(seed);
    PackWriter pack = new PackWriter(1, 1);
    NodeWriter writer = pack.openScope("", _ -> List.of());
    NavigableMap<Long, Long> expected = new TreeMap<>();
    Map<NodeRef, NavigableMap<Long, Long>> versions = new HashMap<>();
    NodeRef root = null;
    for (int step = 0; step < 40; step++) {
      var edits = tree.createEdits();
      double removalShare = random.nextDouble();
      long start = random.nextLong(-100, 100);
      for (int i = random.nextInt(80); i > 0; i--) {
        long key = start + random.nextLong(60);
        Long value = random.nextDouble() < removalShare ? null : random.nextLong(1_000);
        edits.put(Value.ofLong(key).bytes(), Optional.ofNullable(value));
        expected.compute(key, (_, _) -> value);
      }
      root = tree.update(writer, root, edits);
      versions.put(root, new TreeMap<>(expected));
    }

    byte[] stored = pack.toBytes(pack.getPackId(), ByteString.EMPTY);
    NodeReader reader =
        new NodeFetcher(
            (_, offset, length) -> Arrays.copyOfRange(stored, (int) offset, (int) offset + length));
    versions.forEach(
        (versionRoot, items) -> {
          long key = random.nextLong(-100, 160);
          assertThat(Lists.transform(tree.listAll(reader, versionRoot), Map.Entry::getValue))
              .containsExactlyElementsOf(items.values());
          assertThat(tree.find(reader, versionRoot, Value.ofLong(key).bytes()))
              .isEqualTo(Optional.ofNullable(items.get(key)));
          assertThat(tree.findSummary(reader, versionRoot))
              .isEqualTo(items.values().stream().max(Long::compare));
          assertThat(
                  Lists.transform(
                      tree.list(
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
  void fillsNodesWithAscendingKeys() {
    Tree<Long, Long> tree = Tree.createForAscendingKeys(MAX_TYPE);
    NodeWriter writer = new PackWriter(1, 1).openScope("", _ -> List.of());
    NodeRef root = null;
    for (long key = 0; key < 4 * 4 * 4; key++) {
      var edits = tree.createEdits();
      edits.put(Value.ofLong(key).bytes(), Optional.of(key));
      root = tree.update(writer, root, edits);
    }

    assertThat(writer.readNodes(writer.listChildren(writer.listChildren(List.of(root)))))
        .hasSize(4 * 4)
        .allMatch(leaf -> tree.getValues(leaf).size() == 4);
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
