package dev.lockstep.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonExtractorTest {
  private static final String DOCUMENT =
      " {\"a\": [1, -0.5e+3, {\"b\": null}, []], \"c\\n\": \"x\\\"\\\\\", \"a\": true, \"d\": {}, \"e\": false}\n";
  private static final JsonFactory FACTORY = new JsonFactory();

  private static boolean isAcceptedByJackson(String document) {
    try (JsonParser parser = FACTORY.createParser(document)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isAccepted(String document) {
    try {
      return new JsonTokens().addDocument(document) == 0;
    } catch (UnsupportedPlanException _) {
      return false;
    }
  }

  private static Kernel createExtractor(Object... path) {
    return new JsonExtractor(
        List.of(path),
        (document, start, end, result, row) ->
            result.setValue(row, document.substring(start, end)));
  }

  private static List<Object> extractValues(Kernel extractor, Vector input, String... documents) {
    input.reset(Layout.OBJECTS, 0);
    Arrays.stream(documents).forEach(input::appendValue);
    Vector result = new Vector(Layout.OBJECTS);
    result.reset(Layout.OBJECTS, documents.length);
    result.addNulls(input);
    extractor.apply(new Vector[] {input}, result, documents.length);
    return IntStream.range(0, documents.length).mapToObj(result::getValue).toList();
  }

  @Test
  void acceptsTheSameEditedDocumentsAsJackson() {
    String characters = "{}[]\",:\\ \t\0/-+.019eEtn";
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int round = 0; round < 50_000; round++) {
      StringBuilder text = new StringBuilder(DOCUMENT);
      for (int editCount = 1 + random.nextInt(2); editCount > 0; editCount--) {
        int start = random.nextInt(text.length());
        String insertion = "" + characters.charAt(random.nextInt(characters.length()));
        text.replace(start, start + random.nextInt(3), random.nextBoolean() ? insertion : "");
      }
      String document = text.toString();
      boolean isExpected = isAcceptedByJackson(document) && !document.contains("\\u");
      assertThat(isAccepted(document)).as(document).isEqualTo(isExpected);
      acceptedCount += isExpected ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(5_000, 45_000);
  }

  @Test
  void findsTheFirstOfRepeatedKeysAndNothingBeyondAContainer() {
    Vector input = new Vector(Layout.OBJECTS);

    assertThat(extractValues(createExtractor("a", 1L), input, DOCUMENT)).containsExactly("-0.5e+3");
    assertThat(extractValues(createExtractor("a", 2L, "b"), input, DOCUMENT))
        .containsExactly("null");
    assertThat(extractValues(createExtractor("e"), input, DOCUMENT)).containsExactly("false");
    for (Object[] path :
        new Object[][] {{"a", 4L}, {"a", 3L, 0L}, {"d", "e"}, {"b"}, {0L}, {"c"}}) {
      assertThat(extractValues(createExtractor(path), input, DOCUMENT)).containsOnlyNulls();
    }
  }

  @Test
  void parsesAReusedVectorAgain() {
    Vector input = new Vector(Layout.OBJECTS);
    Kernel first = createExtractor("a");
    Kernel second = createExtractor("b");
    String shared = "{\"a\":1,\"b\":2}";

    assertThat(extractValues(first, input, shared, null)).containsExactly("1", null);
    assertThat(extractValues(second, input, shared, "{\"b\":33}")).containsExactly("2", "33");
    assertThat(extractValues(first, input, shared, "{\"a\":[4]}", "{\"a\":5}"))
        .containsExactly("1", "[4]", "5");
    assertThat(extractValues(second, input, "{ \"b\":6}")).containsExactly("6");
  }

  @Test
  void readsTheRowsBeyondTheSharedTokens() {
    String[] documents =
        IntStream.range(0, 2_000)
            .mapToObj(row -> "[" + "0,".repeat(50) + row + "]")
            .toArray(String[]::new);

    assertThat(extractValues(createExtractor(50L), new Vector(Layout.OBJECTS), documents))
        .isEqualTo(IntStream.range(0, 2_000).mapToObj(String::valueOf).toList());
  }
}
