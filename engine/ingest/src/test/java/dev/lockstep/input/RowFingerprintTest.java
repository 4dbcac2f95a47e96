package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.lockstep.input.json.ScanningJsonFactory;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.staging.RowSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowFingerprintTest {
  private static final long[] INTEGERS =
      LongStream.range(0, Long.SIZE)
          .flatMap(
              bit ->
                  LongStream.of(
                      1L << bit, (1L << bit) - 1, -1L << bit, 0x5555555555555555L >>> bit))
          .toArray();

  @Test
  void encodesIntegersAsProtocolBuffersDoes() throws IOException {
    ByteString.Output actual = ByteString.newOutput();
    ByteString.Output expected = ByteString.newOutput();
    RowFingerprint fingerprint = new RowFingerprint(actual);
    CodedOutputStream reference = CodedOutputStream.newInstance(expected);
    for (long value : INTEGERS) {
      fingerprint.writeLong(value);
      reference.writeSInt64(1, value);
    }
    fingerprint.flush();
    reference.flush();

    assertThat(actual.toByteString()).isEqualTo(expected.toByteString());
  }

  @Test
  void scannedRowsOfEveryLengthEqualRowsInMemory() throws IOException {
    List<Map<String, Object>> rows = new ArrayList<>();
    StringJoiner json = new StringJoiner(", ", "[", "]");
    for (long value : INTEGERS) {
      String text = "abcdefghij".repeat(5).substring(rows.size() % 51);
      rows.add(Map.of("n", value, "a_long_column_name", text));
      json.add("{\"n\": %d, \"a_long_column_name\": \"%s\"}".formatted(value, text));
    }
    try (var parser =
        new ScanningJsonFactory(new JsonFactoryBuilder())
            .createParser(new ByteArrayInputStream(json.toString().getBytes(UTF_8)))) {
      parser.nextToken();

      assertThat(computeFingerprint(JsonRows.read(parser)))
          .isEqualTo(computeFingerprint(MemoryRows.of(rows)));
    }
  }

  private static HashCode computeFingerprint(RowSource source) {
    Hasher hasher = Hashing.sha256().newHasher();
    source.updateFingerprint(hasher);
    return hasher.hash();
  }
}
