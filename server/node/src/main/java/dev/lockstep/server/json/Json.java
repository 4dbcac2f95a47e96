package dev.lockstep.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.input.json.ScanningJsonFactory;
import dev.lockstep.server.service.Limits;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** The shared Jackson configuration, and the entry point for parsing a request. */
public final class Json {
  private static final JsonFactory FACTORY =
      new ScanningJsonFactory(
          new JsonFactoryBuilder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth((int) Limits.MAX_JSON_DEPTH.getValue())
                      .maxStringLength((int) Limits.MAX_JSON_BODY_BYTES.getValue())
                      .build())
              // The default pool is thread-local, and each connection has its own virtual thread.
              .recyclerPool(JsonRecyclerPools.newBoundedPool(64))
              .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
              .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
              .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
              .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT));

  /** Writes the small responses. Query results use a generator directly. */
  public static final ObjectMapper MAPPER =
      new ObjectMapper(FACTORY).setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private Json() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Returns a generator that neither flushes nor closes {@code output}. */
  static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return FACTORY
        .createGenerator(output)
        .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
        .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
  }

  /** Parses {@code input}, which must hold exactly one JSON value. Empty input counts as {}. */
  public static <T> T parseDocument(InputStream input, JsonReader.ValueParser<T> valueParser) {
    try (JsonParser parser = FACTORY.createParser(input)) {
      if (parser.nextToken() == null) {
        return parseDocument(new ByteArrayInputStream("{}".getBytes(UTF_8)), valueParser);
      }
      JsonReader reader = new JsonReader(parser);
      T value = valueParser.parseValue(reader);
      if (parser.nextToken() != null) {
        throw reader.createError("is followed by more JSON");
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw e.getOriginalMessage().contains("nesting")
          ? Limits.MAX_JSON_DEPTH.createException()
          : new LockstepException(ErrorCode.LIMIT_EXCEEDED, e.getOriginalMessage(), e);
    } catch (JsonProcessingException e) {
      JsonLocation location = requireNonNullElse(e.getLocation(), JsonLocation.NA);
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "malformed JSON at line %d, column %d: %s"
              .formatted(location.getLineNr(), location.getColumnNr(), e.getOriginalMessage()),
          e);
    } catch (CharConversionException e) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "malformed JSON: " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
