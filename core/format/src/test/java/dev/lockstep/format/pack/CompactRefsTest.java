package dev.lockstep.format.pack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompactRefsTest {
  private static final long[] EPOCHS = {0, 1, 1, 300, PackId.PROVISIONAL_EPOCH};

  private final Random random = new Random(1);

  @Test
  void restoresAllComponentsOfReferences() {
    for (int round = 0; round < 300; round++) {
      List<NodeRef> refs = generateRefs(random.nextInt(30));

      assertThat(listComponents(CompactRefs.decodeRefs(CompactRefs.encodeRefs(refs))))
          .isEqualTo(listComponents(refs));
    }
  }

  @Test
  void reportsTruncatedReference() {
    ByteString bytes = CompactRefs.encodeRefs(generateRefs(1));

    assertThatThrownBy(() -> CompactRefs.decodeRefs(bytes.substring(0, bytes.size() - 1)))
        .hasMessageContaining("malformed metadata");
  }

  /** Each has up to two of the earlier ones as its children. */
  private List<NodeRef> generateRefs(int count) {
    List<NodeRef> refs = new ArrayList<>();
    long sequence = 1;
    while (refs.size() < count) {
      sequence += random.nextLong(1L << 40) >>> random.nextInt(Long.SIZE);
      PackId pack =
          new PackId(random.nextBoolean(), EPOCHS[random.nextInt(EPOCHS.length)], sequence);
      int length = random.nextInt(1, 1_000);
      List<NodeRef> children = refs.subList(0, Math.min(refs.size(), random.nextInt(3)));
      refs.add(
          NodeRef.create(
              pack, random.nextInt(Integer.MAX_VALUE), length, random.nextInt(), children));
      Collections.shuffle(refs, random);
    }
    return refs;
  }

  /** {@link NodeRef#equals} compares only the address and the checksum. */
  private static List<List<Object>> listComponents(List<NodeRef> refs) {
    return refs.stream()
        .map(
            ref ->
                List.<Object>of(
                    ref, ref.oldestPack(), ref.oldestCheckpoint(), ref.checkpointBytes()))
        .toList();
  }
}
