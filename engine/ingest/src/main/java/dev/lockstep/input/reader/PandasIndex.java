package dev.lockstep.input.reader;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lockstep.parquet.InvalidInputException;
import java.util.Optional;
import java.util.function.LongSupplier;

/** A named, evenly spaced index of a DataFrame, which pandas stores only in a file's metadata. */
public record PandasIndex(String name, long start, long stop, long step) {
  public static final String METADATA_KEY = "pandas";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Parses {@code metadata}, the value of {@link #METADATA_KEY}. */
  public static Optional<PandasIndex> parse(String metadata) {
    JsonNode index;
    try {
      index =
          MAPPER
              .reader()
              .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
              .readTree(metadata)
              .path("index_columns")
              .path(0);
    } catch (JsonProcessingException e) {
      throw new InvalidInputException("the pandas metadata is malformed JSON", e);
    }
    return index.path("kind").asText().equals("range") && index.hasNonNull("name")
        ? Optional.of(
            new PandasIndex(
                index.path("name").asText(),
                index.path("start").asLong(),
                index.path("stop").asLong(),
                index.path("step").asLong()))
        : Optional.empty();
  }

  /** Returns the index as a column, whose values throw unless it has {@code rowCount} of them. */
  public ImpliedColumn toColumn(LongSupplier rowCount) {
    long valueCount = step == 0 ? 0 : Math.ceilDiv(stop - start, step);
    return new ImpliedColumn(
        name,
        rowIndex -> {
          // pyarrow keeps the metadata when it filters, partitions or concatenates tables.
          if (valueCount != rowCount.getAsLong()) {
            throw new InvalidInputException(
                "the pandas index '%s' has %d values, but the file has %d rows; call reset_index() before writing it"
                    .formatted(name, valueCount, rowCount.getAsLong()));
          }
          return start + rowIndex * step;
        },
        /* isOptional= */ false);
  }
}
