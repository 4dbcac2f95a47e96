package dev.lockstep.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundsCodecTest {
  private static final Value EMPTY = Value.ofString("");
  private static final Value SHORT = Value.ofString("é345678");
  private static final Value LONG = Value.ofString("ü".repeat(70));

  @Test
  void readsAndWritesTheBytesOfTheGeneratedClasses() {
    Map<Integer, ColumnBounds> columns =
        Map.of(
            0,
            ColumnBounds.of(null, null, false),
            1,
            ColumnBounds.of(EMPTY, SHORT, true),
            200,
            ColumnBounds.ofValues(List.of(LONG, EMPTY, LONG), false),
            Integer.MAX_VALUE,
            ColumnBounds.ONLY_NULLS);
    List<ByteString> expected =
        Stream.of(
                startProto(0),
                startProto(1).setMin(EMPTY.bytes()).setMax(SHORT.bytes()).setHasNulls(true),
                startProto(200).addValues(EMPTY.bytes()).addValues(LONG.bytes()),
                startProto(Integer.MAX_VALUE).setHasNulls(true).setOnlyNulls(true))
            .map(proto -> proto.build().toByteString())
            .toList();
    Bounds stored = Bounds.fromProto(expected);

    assertThat(new Bounds(columns).toProto()).isEqualTo(expected);
    assertThat(stored.toProto()).isEqualTo(expected);
    columns.forEach((id, bounds) -> assertThat(stored.decodeColumn(id)).isEqualTo(bounds));
    assertThat(stored.decodeColumn(2)).isNull();
    assertThat(stored.columns()).isEqualTo(columns);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0801120300", "08011201000802", "080112ffffffff0f", "08"})
  void refusesAMalformedColumn(String hex) {
    Bounds stored = Bounds.fromProto(List.of(ByteString.fromHex(hex), ByteString.fromHex("0803")));

    assertThatThrownBy(stored::columns).isInstanceOf(LockstepException.class);
    assertThatThrownBy(() -> stored.decodeColumn(1)).isInstanceOf(LockstepException.class);
  }

  private static SchemaProtos.ColumnBounds.Builder startProto(int columnId) {
    return SchemaProtos.ColumnBounds.newBuilder().setColumnId(columnId);
  }
}
