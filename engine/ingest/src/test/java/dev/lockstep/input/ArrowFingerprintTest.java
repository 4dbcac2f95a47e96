package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArrowFingerprintTest {
  @Test
  void coversInputOptions() throws IOException {
    byte[] content = TestInput.encodeArrow(2);

    assertThat(
            Stream.of(
                    InputOptions.DEFAULT,
                    InputOptions.parse(Map.of("date_order", "DMY")),
                    InputOptions.parse(Map.of("date_order", "MDY")))
                .map(options -> InputFiles.open(content, InputFormat.ARROW, "input", options))
                .map(TestInput::computeFingerprint))
        .doesNotHaveDuplicates();
  }
}
