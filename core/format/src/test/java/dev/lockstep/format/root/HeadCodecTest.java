package dev.lockstep.format.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeadCodecTest {
  private final TestWarehouse warehouse = new TestWarehouse();

  @Test
  void readsEveryCombinationOfChildrenInBothLayouts() {
    for (int optionalChildMask = 0; optionalChildMask < 8; optionalChildMask++) {
      Head head = createHead(optionalChildMask);
      List<NodeRef> children = new ArrayList<>();
      ByteString payload = Head.CODEC.encode(head, children);
      ByteString format2Payload =
          RootProtos.Head.newBuilder()
              .setVersion(head.version())
              .setTimestampMicros(head.timestampMicros())
              .setHasDroppedTables(head.droppedTables() != null)
              .setHasOutcomes(head.outcomes() != null)
              .build()
              .toByteString();

      assertThat(Head.CODEC.decode(payload, children.iterator())).isEqualTo(head);
      // The last child of format 2 is a write summary, which must not be read as a conflict index.
      assertThat(Head.CODEC.decode(format2Payload, children.iterator()))
          .isEqualTo(
              new Head(
                  head.version(),
                  head.timestampMicros(),
                  head.root(),
                  head.versionIndex(),
                  head.ledger(),
                  head.droppedTables(),
                  head.outcomes(),
                  null,
                  null));
    }
  }

  @Test
  void refusesAChildOfAnUnknownKind() throws Exception {
    List<NodeRef> children = new ArrayList<>();
    ByteString payload =
        RootProtos.Head.parseFrom(Head.CODEC.encode(createHead(0), children)).toBuilder()
            .addChildKindsValue(100)
            .build()
            .toByteString();
    children.add(createRef());

    assertThatThrownBy(() -> Head.CODEC.decode(payload, children.iterator()))
        .hasMessageContaining("unknown kind of child of Head");
  }

  private Head createHead(int optionalChildMask) {
    return new Head(
        7,
        8,
        createRef(),
        createRef(),
        createRef(),
        (optionalChildMask & 1) == 0 ? null : createRef(),
        (optionalChildMask & 2) == 0 ? null : createRef(),
        (optionalChildMask & 4) == 0 ? null : createRef(),
        null);
  }

  private NodeRef createRef() {
    return warehouse
        .commit(new Change.CreateDataset("d" + warehouse.getPointer().version()))
        .getPointer()
        .root();
  }
}
