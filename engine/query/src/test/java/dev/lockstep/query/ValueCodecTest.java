package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ValueCodecTest {
  @Test
  void restoresEveryValueWithItsJavaType() {
    List<Object> values =
        Arrays.asList(
            null,
            true,
            (byte) -1,
            (short) -2,
            -3,
            Long.MIN_VALUE,
            -0.0f,
            Double.NaN,
            BigInteger.TWO.pow(100),
            new BigDecimal("1.500"),
            "é\0",
            new byte[] {0, -1},
            new UUID(1, 2),
            LocalDate.MIN,
            LocalTime.MAX,
            LocalDateTime.MAX,
            LocalDateTime.MIN,
            Instant.MIN,
            OffsetDateTime.parse("2027-01-07T12:00:00+02:00"),
            Arrays.asList(1L, null, List.of()),
            Collections.singletonMap("key", null));

    assertThat(ValueCodec.decodeValues(ValueCodec.encodeValues(values)))
        .containsExactlyElementsOf(values);
  }
}
