package dev.lockstep.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Prints DDL. */
@Command(
    name = "dump",
    description = {
      "Print the DDL of datasets, tables, views and policies, without their rows.",
      "'lockstep sql --file' runs it."
    })
public final class DumpCommand extends ClientCommand {
  @Parameters(paramLabel = "DATASET", description = "Default: all readable datasets.")
  private List<String> datasets = List.of();

  @Mixin private final SelectorOptions selector = new SelectorOptions();

  @Override
  void runCommand(ApiClient client) {
    ObjectNode request = selector.toJson();
    ObjectNode statement = request.putArray("statements").addObject();
    String condition = "true";
    if (!datasets.isEmpty()) {
      findStoredNames(client).forEach(statement.putArray("parameters")::add);
      condition =
          IntStream.rangeClosed(1, datasets.size())
              .mapToObj(number -> "$" + number)
              .collect(joining(", ", "table_schema IN (", ")"));
    }
    statement.put(
        "sql",
        "SELECT create_statement, error FROM information_schema.definitions WHERE "
            + condition
            + " ORDER BY creation_order, table_schema, table_name");
    for (JsonNode row : client.send("POST", "/v1/query", request).at("/results/0/rows")) {
      if (row.path(1).isNull()) {
        printLine(row.path(0).asText() + "\n");
      } else {
        // Created again, such a view would fail the whole script, or have another meaning.
        String problem = "This view cannot be read: " + row.path(1).asText();
        printProgress("A view is commented out. " + problem);
        (problem + "\n" + row.path(0).asText()).lines().forEach(line -> printLine("-- " + line));
        printLine("");
      }
    }
  }

  private List<String> findStoredNames(ApiClient client) {
    ObjectNode request =
        selector.toJson().put("sql", "SELECT schema_name FROM information_schema.schemata");
    Map<String, String> storedNames =
        client
            .send("POST", "/v1/query", request)
            .at("/results/0/rows")
            .valueStream()
            .map(row -> row.path(0).asText())
            .collect(Collectors.toMap(Identifiers::normalize, Function.identity()));
    List<String> names = new ArrayList<>();
    for (String dataset : datasets) {
      String name = storedNames.get(Identifiers.normalize(dataset));
      if (name == null) {
        throw new LockstepException(
            ErrorCode.TABLE_NOT_FOUND,
            "dataset '%s' does not exist or is not readable".formatted(dataset));
      }
      names.add(name);
    }
    return names;
  }
}
