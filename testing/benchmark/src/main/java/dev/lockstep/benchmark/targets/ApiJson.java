package dev.lockstep.benchmark.targets;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.ByteSource;
import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Encodes requests and decodes responses of Lockstep's HTTP API. */
public final class ApiJson {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private ApiJson() {}

  static byte[] encodeDataset(Dataset dataset) {
    List<String> statements = new ArrayList<>(List.of("CREATE SCHEMA " + dataset.name()));
    dataset.tables().forEach(table -> statements.add(formatDefinition(table)));
    if (dataset.tenantAccess().hasRowPolicy()) {
      statements.add(
          "CREATE POLICY tenant ON ALL TABLES IN SCHEMA %s USING (%s = lockstep_claim('tenant'))"
              .formatted(
                  dataset.name(),
                  dataset.getFactTable().shape().getColumn(Row.Field.TENANT).name()));
    }
    return encodeSqlCommit(statements.stream());
  }

  static byte[] encodeSqlCommit(Stream<String> statements) {
    return encodeObject(
        Map.of("operations", statements.map(sql -> Map.of("op", "sql", "sql", sql)).toList()));
  }

  public static byte[] encodeQuery(List<Statement> statements, Map<String, Object> options) {
    Map<String, Object> request = new HashMap<>(options);
    request.put(
        "statements",
        statements.stream()
            .map(statement -> Map.of("sql", statement.sql(), "parameters", statement.parameters()))
            .toList());
    return encodeObject(request);
  }

  static byte[] encodeObject(Map<String, Object> fields) {
    try {
      return JSON.writeValueAsBytes(fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With {@code hasParts}, operations name a part after their table instead of listing rows. */
  static ByteSource encodeCommit(Commit commit, boolean hasParts) {
    ChunkedOutputStream output = new ChunkedOutputStream();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      if (commit.baseVersion().isPresent()) {
        json.writeNumberField("base_version", commit.baseVersion().getAsLong());
      } else if (!commit.operations().stream().allMatch(Operation.Append.class::isInstance)) {
        json.writeStringField("base_version", "latest");
      }
      json.writeArrayFieldStart("operations");
      for (Operation operation : commit.operations()) {
        writeOperation(json, output, operation, hasParts);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteSource();
  }

  static JsonNode decodeObject(byte[] body) {
    try {
      return JSON.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Target.QueryResult decodeQueryResult(byte[] body) {
    JsonNode response = decodeObject(body);
    List<ResultTable> results = new ArrayList<>();
    long fileCount = 0;
    List<String> executors = new ArrayList<>();
    List<String> fallbackReasons = new ArrayList<>();
    long fetchedBytes = 0;
    for (JsonNode result : response.required("results")) {
      results.add(
          new ResultTable(
              result
                  .required("rows")
                  .valueStream()
                  .map(
                      row ->
                          row.valueStream()
                              .map(value -> value.isNull() ? ResultTable.NULL : value.asText())
                              .toList())
                  .toList()));
      JsonNode stats = result.path("stats");
      fileCount += stats.path("file_count").asLong();
      fetchedBytes += stats.path("fetched_bytes").asLong();
      Optional.ofNullable(stats.path("executor").textValue()).ifPresent(executors::add);
      Optional.ofNullable(stats.path("fallback_reason").textValue())
          .ifPresent(fallbackReasons::add);
    }
    return new Target.QueryResult(
        response.required("version").asLong(),
        results,
        fileCount,
        fetchedBytes,
        executors,
        fallbackReasons,
        response
            .path("timing_ms")
            .propertyStream()
            .collect(Collectors.toMap(Map.Entry::getKey, stage -> stage.getValue().asDouble())));
  }

  private static String formatDefinition(TableSpec table) {
    TableSpec.View view = table.view();
    if (view != null) {
      return "CREATE MATERIALIZED VIEW %s AS %s".formatted(table.getQualifiedName(), view.sql());
    }
    String key =
        table.hasPrimaryKey()
            ? table.shape().keyColumns().stream()
                .map(Column::name)
                .collect(Collectors.joining(", ", ", PRIMARY KEY (", ")"))
            : "";
    Column latestBy = table.shape().latestBy();
    return "CREATE TABLE %s (%s%s)%s"
        .formatted(
            table.getQualifiedName(),
            table.shape().formatColumnDefinitions(),
            key,
            latestBy == null ? "" : " LATEST BY (" + latestBy.name() + ")");
  }

  private static void writeOperation(
      JsonGenerator json, OutputStream output, Operation operation, boolean hasPart)
      throws IOException {
    TableShape shape = operation.table().shape();
    json.writeStartObject();
    json.writeStringField(
        "op",
        switch (operation) {
          case Operation.Append _ -> "append";
          case Operation.Upsert _ -> "upsert";
          case Operation.Overwrite _ -> operation.rows().isEmpty() ? "delete" : "overwrite";
        });
    json.writeStringField("table", operation.table().getQualifiedName());
    if (operation instanceof Operation.Overwrite overwrite) {
      json.writeStringField("where", overwrite.scope().formatPredicate(shape));
    }
    if (hasPart && !operation.rows().isEmpty()) {
      json.writeStringField("part", operation.table().name());
    } else if (!operation.rows().isEmpty()) {
      json.writeFieldName("rows");
      json.writeRawValue("");
      json.flush();
      JsonRows.writeRows(operation, output);
    }
    json.writeEndObject();
  }
}
