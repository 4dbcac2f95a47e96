package dev.lockstep.postgres.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TextEncoderTest {
  @Test
  @ExpectedToFail("journal/bugs/float-at-rounding-boundary-has-other-text.md")
  void printsNoTextAtTheBoundaryOfTheRoundingInterval() {
    assertThat(TextEncoder.formatScalar(ScalarType.FLOAT4, 3e10f, ZoneOffset.UTC))
        .isEqualTo("3.0000001e+10");
    assertThat(TextEncoder.formatScalar(ScalarType.FLOAT8, 1e23, ZoneOffset.UTC))
        .isEqualTo("9.999999999999999e+22");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e-44", "-1e-45", "1.4e-44", "1.5e-40", "0", "-0", "NaN"})
  void printsTheShortestTextOfATinyFloat(String text) {
    assertThat(TextEncoder.formatScalar(ScalarType.FLOAT4, Float.valueOf(text), ZoneOffset.UTC))
        .isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5e-324", "-1e-323", "1.5e-323", "0", "-0", "NaN"})
  void printsTheShortestTextOfATinyDouble(String text) {
    assertThat(TextEncoder.formatScalar(ScalarType.FLOAT8, Double.valueOf(text), ZoneOffset.UTC))
        .isEqualTo(text);
  }
}
