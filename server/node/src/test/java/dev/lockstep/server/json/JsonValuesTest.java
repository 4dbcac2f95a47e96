package dev.lockstep.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonValuesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08T00:00:00",
        "2027-01-08T10:20:30",
        "2027-01-08T10:00:00.25",
        "2027-01-08T10:00:10.00001",
        "-0044-03-15T12:00:00",
        "0000-01-01T00:00:00",
        "+290000-01-01T00:00:00.000000001"
      })
  void formatsTimestampsAsTheIsoFormattersDo(String text) {
    LocalDateTime time = LocalDateTime.parse(text);
    Instant instant = time.toInstant(ZoneOffset.UTC);

    assertThat(JsonValues.encodeValue(List.of(time, instant)).rawValue())
        .hasToString("[\"%s\",\"%s\"]", text, instant);
  }
}
