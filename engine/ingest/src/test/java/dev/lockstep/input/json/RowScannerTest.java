package dev.lockstep.input.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.input.JsonRows;
import dev.lockstep.parquet.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scanning gives the same values, errors and error positions as Jackson alone. */
class RowScannerTest {
  private static final JsonFactory PLAIN = new JsonFactory();
  private static final JsonFactory SCANNING = new ScanningJsonFactory(new JsonFactoryBuilder());
  private static final List<String> SCANNED_VALUES =
      splitValues(
          """
          0 -0 7 -12 9223372036854775807 -9223372036854775807 0.5 -0.0 1e3 1.25E-7 2e+10 null true
          false "" "a" "1234567" "12345678" "é😀" "2027-01-07T12:30:00Z" "},{\u007f"
          """);
  private static final List<String> OTHER_VALUES =
      splitValues(
          """
          -9223372036854775808 9223372036854775808 18446744073709551617 "a\\"b" "\\u00e9" "\\\\" [1]
          {"a":{}}
          """);
  private static final List<List<String>> SHAPES =
      List.of(
          List.of("a", "b", "long_name_é"),
          List.of("a", "b"),
          List.of("b", "a"),
          List.of("a", "a"),
          List.of("\\u0061", "b"),
          List.of("a\\\\", "\\ud800"),
          List.of());
  private static final List<String> SPACES = List.of("", "", "", "", " ", "\n\t", "\r\n", "\r");
  private static final byte[] REPLACEMENTS =
      "\"\\,:{}[]0-+.eE \n\0\u001fntf/\u0080\u00c0\u00ed\u00ff".getBytes(ISO_8859_1);

  @Test
  void scansEveryKindOfFlatValue() throws IOException {
    for (String value : SCANNED_VALUES) {
      byte[] text =
          ("[{\"a\":1,\"é\":2} ,\r\n{ \"a\" : " + value + ", \"é\":1234 }]").getBytes(UTF_8);
      try (JsonParser parser = SCANNING.createParser(new ByteArrayInputStream(text))) {
        parser.nextToken();
        parser.nextToken();
        JsonBatch batch = new JsonBatch();
        batch.addRows(new JsonRowParser(parser));

        assertThat(batch.getRowCount()).as(value).isEqualTo(2);
      }
    }
  }

  @Test
  void agreesWithJacksonOnValidAndDamagedInput() {
    Random random = new Random(1);
    for (int index = 0; index < 30_000; index++) {
      byte[] text = generateRows(random).getBytes(UTF_8);
      for (int count = random.nextInt(3); count > 0; count--) {
        text[random.nextInt(4, text.length)] = REPLACEMENTS[random.nextInt(REPLACEMENTS.length)];
      }
      int chunkLength = random.nextInt(4, 2 * text.length);

      assertThat(describeResult(SCANNING, text, chunkLength))
          .as(() -> new String(text, UTF_8))
          .isEqualTo(describeResult(PLAIN, text, chunkLength));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
  void detectsEncodingsWithAndWithoutByteOrderMark(Charset charset) {
    String text = "[{\"a\":\"é\"},{\"a\":2}]";
    for (String prefix : List.of("", "\uFEFF")) {
      byte[] encoded = (prefix + text).getBytes(charset);
      assertThat(describeResult(SCANNING, encoded, 100))
          .isEqualTo(describeResult(PLAIN, encoded, 100))
          .doesNotContain("Exception");
    }
  }

  private static String generateRows(Random random) {
    StringJoiner rows = new StringJoiner("," + pickElement(SPACES, random), "[", "]");
    List<String> names = SHAPES.getFirst();
    for (int row = 0; row < 6; row++) {
      names = random.nextInt(5) == 0 ? pickElement(SHAPES, random) : names;
      String space = pickElement(SPACES, random);
      StringJoiner fields = new StringJoiner(space + "," + space, "{" + space, space + "}" + space);
      for (String name : names) {
        String value = pickElement(random.nextInt(12) == 0 ? OTHER_VALUES : SCANNED_VALUES, random);
        fields.add('"' + name + '"' + space + ':' + space + value);
      }
      rows.add(fields.toString());
    }
    return rows.toString();
  }

  /** Returns the fingerprint of the rows, or the error with its line, column and row. */
  private static String describeResult(JsonFactory factory, byte[] text, int chunkLength) {
    InputStream chunks =
        new ByteArrayInputStream(text) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            return super.read(buffer, offset, Math.min(length, chunkLength - pos % chunkLength));
          }
        };
    try (JsonParser parser = factory.createParser(chunks)) {
      try {
        parser.nextToken();
        Hasher hasher = Hashing.sha256().newHasher();
        JsonRows.read(parser).updateFingerprint(hasher);
        return hasher.hash() + " " + parser.currentLocation().offsetDescription();
      } catch (IOException | InvalidInputException e) {
        return e + " " + parser.getParsingContext().pathAsPointer();
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<String> splitValues(String text) {
    return Splitter.onPattern("\\s").omitEmptyStrings().splitToList(text);
  }
}
