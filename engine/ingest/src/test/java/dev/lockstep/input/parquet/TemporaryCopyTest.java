package dev.lockstep.input.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TemporaryCopyTest {
  @Test
  void copiesAllBytes() throws IOException {
    byte[] content = new byte[200_001];
    new Random(1).nextBytes(content);

    try (TemporaryCopy copy = TemporaryCopy.create()) {
      copy.appendStream(new ByteArrayInputStream(content));

      assertThat(Channels.newInputStream(copy.channel().position(0))).hasBinaryContent(content);
    }
  }

  @Test
  void doesNotBlameTheInputForAFailedWrite() throws IOException {
    TemporaryCopy copy = TemporaryCopy.create();
    copy.close();

    assertThatThrownBy(() -> copy.appendStream(new ByteArrayInputStream(new byte[1])))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void blamesTheInputForAFailedRead() throws IOException {
    InputStream input = InputStream.nullInputStream();
    input.close();

    try (TemporaryCopy copy = TemporaryCopy.create()) {
      assertThatThrownBy(() -> copy.appendStream(input)).isInstanceOf(IOException.class);
    }
  }
}
