package dev.lockstep.format.filter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PredicateCodecTest {
  @Test
  void roundTripsMorePredicatesThanSlots() {
    for (long value = 0; value < 20_000; value++) {
      RowPredicate predicate = createPredicate(value);
      ByteString bytes = PredicateCodec.encodePredicate(predicate);

      assertThat(bytes).isEqualTo(predicate.toProto().toByteString());
      assertThat(PredicateCodec.decodePredicate(bytes)).isEqualTo(predicate);
    }
  }

  private static RowPredicate createPredicate(long value) {
    return new RowPredicate(
        Filter.equalTo(1, Value.ofLong(value)), Map.of(1, ColumnType.of(TypeKind.BIGINT)));
  }
}
