package dev.lockstep.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.StableMaps;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of one commit. JSON hides from the node that a string is bytes or NaN, and that
 * a number is a float. For such a value the encoder asks for the table's column types. Those can
 * change before a retry, so the request then has a digest that does not depend on them. An earlier
 * SQL operation of the commit can change them too, so after one the rows declare their types.
 */
final class RowEncoder {
  private static final float MAX_EXACT_FLOAT = 0x1p24f;
  private static final int MIN_LARGE_DIGIT_COUNT = 16;
  private static final int MAX_DECIMAL_DIGIT_COUNT = 38;
  private static final String NAME_PART = "(\"(?:[^\"]|\"\")++\"|[^\".]++)";
  private static final Pattern TABLE_NAME = Pattern.compile(NAME_PART + "\\." + NAME_PART);
  private static final Map<Temporal, String> INFINITIES =
      Map.of(
          LocalDate.MIN, "-infinity",
          LocalDate.MAX, "infinity",
          LocalDateTime.MIN, "-infinity",
          LocalDateTime.MAX, "infinity",
          Instant.MIN, "-infinity",
          Instant.MAX, "infinity");
  private static final ObjectMapper MAPPER =
      Json.MAPPER
          .copy()
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false)
          .registerModule(
              new SimpleModule("rows")
                  .addSerializer(Temporal.class, new TemporalSerializer())
                  .addSerializer(StableMaps.RANDOMIZED_CLASS, new RandomizedMapSerializer())
                  .addSerializer(Date.class, new LegacyDateSerializer())
                  .addSerializer(Calendar.class, new LegacyDateSerializer()));
  private static final ObjectWriter SORTING_WRITER =
      Json.MAPPER.writer().with(JsonNodeFeature.WRITE_PROPERTIES_SORTED);

  private final LockstepHttpClient client;
  private final Map<String, List<TableDescription.Column>> columnsByTable = new HashMap<>();
  private final String key;
  private final @Nullable String branch;
  private final List<Runnable> floatWideners = new ArrayList<>();
  private @Nullable String typeError;

  RowEncoder(LockstepHttpClient client, String key, @Nullable String branch) {
    this.branch = branch;
    this.client = client;
    this.key = key;
  }

  /** Sets rows that do not depend on the column types, until {@link #finishRequest} runs. */
  void encodeRows(ObjectNode operation, Object rows, boolean followsSql) {
    String table = operation.required("table").asText();
    JsonNode encoded = MAPPER.valueToTree(rows);
    operation.set("rows", encoded);
    for (JsonNode row : encoded) {
      for (Map.Entry<String, JsonNode> field : row.properties()) {
        if (!followsSql && applyNestedType(table, field)) {
          continue;
        }
        encodeField(field);
        if (!followsSql) {
          applyColumnType(table, field);
        }
      }
    }
    if (followsSql) {
      declareTypes(operation, encoded);
    }
  }

  /** Adds {@code value_types} for the fields whose JSON form could load as another value. */
  private static void declareTypes(ObjectNode operation, JsonNode rows) {
    Map<String, Map<Integer, Map.Entry<String, JsonNode>>> fieldsByName = new TreeMap<>();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (Map.Entry<String, JsonNode> field : rows.required(rowIndex).properties()) {
        if (!field.getValue().isNull()) {
          fieldsByName
              .computeIfAbsent(Ascii.toLowerCase(field.getKey()), absentKey -> new TreeMap<>())
              .put(rowIndex, field);
        }
      }
    }
    for (var entry : fieldsByName.entrySet()) {
      Collection<Map.Entry<String, JsonNode>> fields = entry.getValue().values();
      String name = fields.iterator().next().getKey();
      List<JsonNode> values = fields.stream().map(Map.Entry::getValue).toList();
      String type = null;
      if (values.stream().anyMatch(JsonNode::isBinary)) {
        type = "BLOB";
      } else if (values.stream().allMatch(JsonNode::isFloat)) {
        type = "FLOAT";
      } else if (values.stream().anyMatch(RowEncoder::isNonFinite)) {
        // Only FLOAT and DOUBLE take these values, and both keep a widened float.
        fields.stream().filter(field -> field.getValue().isFloat()).forEach(RowEncoder::widenFloat);
        type = "DOUBLE";
      } else {
        markFloats(operation, name, entry.getValue());
      }
      if (type != null) {
        operation.withObjectProperty("value_types").put(name, type);
      }
    }
  }

  /** Adds {@code float_rows} for the floats that the node must widen if their column is DOUBLE. */
  private static void markFloats(
      ObjectNode operation, String name, Map<Integer, Map.Entry<String, JsonNode>> fieldsByRow) {
    BitSet floatRows = new BitSet();
    fieldsByRow.forEach(
        (rowIndex, field) -> {
          if (field.getValue().isFloat()) {
            if (Math.abs(field.getValue().floatValue()) >= MAX_EXACT_FLOAT) {
              widenFloat(field);
            } else {
              floatRows.set(rowIndex);
            }
          }
        });
    if (!floatRows.isEmpty()) {
      operation.withObjectProperty("float_rows").put(name, floatRows.toByteArray());
    }
  }

  private static void widenFloat(Map.Entry<String, JsonNode> field) {
    field.setValue(DoubleNode.valueOf(field.getValue().doubleValue()));
  }

  /**
   * Applies the column types to {@code body}, which holds the results of {@link #encodeRows}.
   *
   * @throws IllegalArgumentException for a value that would be stored as another one
   */
  ObjectNode finishRequest(ObjectNode body) {
    if (!columnsByTable.isEmpty()) {
      body.put("content_digest", computeDigest(body));
    }
    if (typeError != null) {
      if (client.findOutcome(key).state() == KeyStatus.State.ABSENT) {
        throw new IllegalArgumentException(typeError);
      }
      // The first call may have seen other types. Without operations the request can only replay.
      body.putArray("operations");
    }
    floatWideners.forEach(Runnable::run);
    return body;
  }

  /** The properties are sorted, because the order of a map can differ after a restart. */
  private static String computeDigest(JsonNode body) {
    return Hashing.sha256().hashBytes(Json.encodeJson(SORTING_WRITER, body)).toString();
  }

  private static void encodeField(Map.Entry<String, JsonNode> field) {
    JsonNode value = field.getValue();
    if (value.isContainerNode()) {
      checkFiniteElements(field.getKey(), value);
    } else if (value.isBigDecimal() && resemblesLargeDouble(value.decimalValue())) {
      field.setValue(DecimalNode.valueOf(value.decimalValue().setScale(0)));
    }
  }

  /** Returns false unless {@code field} has a nested column, and values that depend on its type. */
  private boolean applyNestedType(String table, Map.Entry<String, JsonNode> field) {
    if (!field.getValue().isContainerNode() || !dependsOnType(field.getValue())) {
      return false;
    }
    Optional<String> type = findType(table, field.getKey()).filter(NestedTypes::isNested);
    type.ifPresent(
        found -> applyElementType(field.getKey(), found, field.getValue(), field::setValue));
    return type.isPresent();
  }

  private static boolean dependsOnType(JsonNode value) {
    return value.isBinary()
        || value.isFloat()
        || isNonFinite(value)
        || Iterables.any(value, RowEncoder::dependsOnType);
  }

  private void applyElementType(
      String path, String type, JsonNode value, Consumer<JsonNode> setter) {
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      NestedTypes.findChildType(type, field.getKey())
          .ifPresent(
              child ->
                  applyElementType(
                      path + "." + field.getKey(), child, field.getValue(), field::setValue));
    }
    if (value instanceof ArrayNode array && type.endsWith("[]")) {
      String elementType = NestedTypes.findChildType(type, "").orElseThrow();
      IntStream.range(0, array.size())
          .forEach(
              index ->
                  applyElementType(
                      path,
                      elementType,
                      array.required(index),
                      element -> array.set(index, element)));
    } else if (type.equals("JSON")) {
      checkFiniteElements(path, value);
    }
    if (typeError == null
        && (value.isBinary()
            ? !type.equals("BLOB")
            : isNonFinite(value) && !List.of("FLOAT", "DOUBLE").contains(type))) {
      typeError =
          "'%s' has type=%s, which cannot take %s"
              .formatted(path, type, value.isBinary() ? "bytes" : value.asText());
    } else if (value.isFloat() && type.equals("DOUBLE")) {
      floatWideners.add(() -> setter.accept(DoubleNode.valueOf(value.doubleValue())));
    }
  }

  private void applyColumnType(String table, Map.Entry<String, JsonNode> field) {
    String column = field.getKey();
    JsonNode value = field.getValue();
    if (value.isBinary()) {
      checkType(table, column, "bytes", List.of("BLOB"));
    } else if (isNonFinite(value)) {
      checkType(table, column, value.asText(), List.of("FLOAT", "DOUBLE"));
    } else if (value.isFloat() && needsWidening(table, column, value.floatValue())) {
      floatWideners.add(() -> widenFloat(field));
      if (typeError == null
          && Math.abs(value.floatValue()) >= MAX_EXACT_FLOAT
          && findType(table, column).filter(type -> type.startsWith("DECIMAL")).isPresent()) {
        typeError =
            "column '%s' of %s is a DECIMAL, and the float %s may be rounded, as all from 2^24; pass a BigDecimal"
                .formatted(column, table, value.asText());
      }
    }
  }

  /** The node refuses a large number with an exponent or a final ".0" as a rounded double. */
  private static boolean resemblesLargeDouble(BigDecimal value) {
    long digitCount = (long) value.precision() - value.scale();
    return digitCount >= MIN_LARGE_DIGIT_COUNT
        && digitCount <= MAX_DECIMAL_DIGIT_COUNT
        && (value.scale() < 0 || (value.scale() == 1 && value.stripTrailingZeros().scale() <= 0));
  }

  /** A float's shortest text suits DECIMAL and JSON, but is another number than its value. */
  private boolean needsWidening(String table, String column, float value) {
    return Math.abs(value) >= MAX_EXACT_FLOAT
        || (Double.parseDouble(Float.toString(value)) != value
            && findType(table, column).filter("DOUBLE"::equals).isPresent());
  }

  private static boolean isNonFinite(JsonNode value) {
    return (value.isFloat() || value.isDouble()) && !Double.isFinite(value.doubleValue());
  }

  private static void checkFiniteElements(String column, JsonNode value) {
    if (isNonFinite(value)) {
      throw new IllegalArgumentException(
          "column '%s': JSON cannot represent %s; replace it with null or text"
              .formatted(column, value.asText()));
    }
    value.forEach(element -> checkFiniteElements(column, element));
  }

  private void checkType(String table, String column, String valueName, List<String> validTypes) {
    Optional<String> type = findType(table, column);
    if (typeError == null && type.isPresent() && !validTypes.contains(type.get())) {
      typeError =
          "column '%s' of %s has type=%s, and only %s can take %s"
              .formatted(column, table, type.get(), String.join(" or ", validTypes), valueName);
    }
  }

  /** Returns empty for a column that the node will refuse. */
  private Optional<String> findType(String table, String name) {
    List<TableDescription.Column> columns =
        columnsByTable.computeIfAbsent(table, this::fetchColumns);
    return columns.stream()
        .filter(column -> Ascii.equalsIgnoreCase(column.name(), name))
        .findFirst()
        .or(
            () ->
                columns.stream().filter(column -> column.name().equalsIgnoreCase(name)).findFirst())
        .map(TableDescription.Column::type);
  }

  private List<TableDescription.Column> fetchColumns(String table) {
    Matcher name = TABLE_NAME.matcher(table);
    try {
      return name.matches()
          ? client.describeTable(parsePart(name, 1), parsePart(name, 2), branch).columns()
          : List.of();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return List.of();
    }
  }

  private static String parsePart(Matcher name, int group) {
    String part = requireNonNull(name.group(group));
    return part.startsWith("\"")
        ? part.substring(1, part.length() - 1).replace("\"\"", "\"")
        : part;
  }

  private static final class TemporalSerializer extends JsonSerializer<Temporal> {
    @Override
    public void serialize(Temporal value, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      output.writeString(INFINITIES.getOrDefault(value, value.toString()));
    }
  }

  private static final class RandomizedMapSerializer extends JsonSerializer<Object> {
    @Override
    public void serialize(Object value, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      provider.defaultSerializeValue(StableMaps.stabilizeOrder((Map<?, ?>) value), output);
    }
  }

  /** Jackson would write milliseconds, which a numeric column accepts. */
  private static final class LegacyDateSerializer extends JsonSerializer<Object> {
    @Override
    public void serialize(Object value, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      throw JsonMappingException.from(
          output,
          "a row cannot hold a %s; use a class of java.time".formatted(value.getClass().getName()));
    }
  }
}
