package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Iterators;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares two versions. */
@Command(name = "diff", description = "List the tables that differ between two versions.")
public final class DiffCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "FROM", description = "The older version.")
  private long fromVersion;

  @Parameters(index = "1", arity = "0..1", paramLabel = "TO", description = "Default: the latest.")
  private @Nullable Long toVersion;

  @Option(names = "--table", paramLabel = "TABLE", description = "List the rows of this table.")
  private @Nullable String table;

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "N",
      description =
          "The number of added, and of removed, rows. Default: 100 in a table, and all in CSV or JSON.")
  private @Nullable Integer limit;

  @Override
  void runCommand(ApiClient client) throws IOException {
    ObjectNode parameters =
        ApiClient.JSON
            .createObjectNode()
            .put("from_version", fromVersion)
            .put("to_version", toVersion)
            .put("table", table)
            .put("limit", limit);
    if (table != null && limit == null && getFormat() != OutputFormat.TABLE) {
      streamRows(
          client.openStream("GET", ApiClient.appendQuery("/v1/diff/rows", parameters), null));
      return;
    }
    JsonNode diff = client.get(ApiClient.appendQuery("/v1/diff", parameters));
    if (diff.has("rows")) {
      printRows(diff.path("rows"));
    } else {
      printObjects(diff.path("tables"));
    }
  }

  private void streamRows(InputStream body) throws IOException {
    try (body;
        MappingIterator<JsonNode> lines =
            ApiClient.JSON.readerFor(JsonNode.class).readValues(body)) {
      ResultTable.printStream(
          listColumnNames(lines.nextValue()),
          Iterators.transform(
              lines, line -> prependChange(line.path("change").asText(), line.path("row"))),
          getFormat(),
          new PrintWriter(new BufferedWriter(getCommandLine().getOut())));
    }
  }

  private static List<String> listColumnNames(JsonNode diff) {
    return Stream.concat(
            Stream.of("change"), diff.path("columns").valueStream().map(JsonNode::asText))
        .toList();
  }

  private static List<JsonNode> prependChange(String change, JsonNode row) {
    return Stream.concat(Stream.of(TextNode.valueOf(change)), row.valueStream()).toList();
  }

  private void printRows(JsonNode diff) {
    List<List<JsonNode>> rows = new ArrayList<>();
    for (String change : List.of("removed", "added")) {
      for (JsonNode row : diff.path(change)) {
        rows.add(prependChange(change, row));
      }
    }
    printTable(new ResultTable(listColumnNames(diff), rows));
    if (diff.path("truncated").asBoolean()) {
      printProgress("More rows differ; --format csv without --limit prints all.");
    }
  }
}
