package dev.lockstep.cli.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cli.option.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that calls the HTTP API and prints the result. */
abstract class ClientCommand implements Callable<Integer> {
  static final Duration DEFAULT_NODE_TIMEOUT = Duration.ofSeconds(30);

  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "table, csv or json. Default: table.")
  private OutputFormat format = OutputFormat.TABLE;

  @Option(
      names = "--tls-trusted-certificate",
      paramLabel = "FILE",
      description = "The PEM certificate of the authority that signed the nodes' certificates.")
  private @Nullable Path trustedCertificate;

  @Option(
      names = "--node-timeout",
      paramLabel = "DURATION",
      description =
          "Abandon a request when its node answers no health check for this long. Default: 30s.")
  private Duration nodeTimeout = DEFAULT_NODE_TIMEOUT;

  /** Does the command's work, or throws. */
  abstract void runCommand(ApiClient client) throws IOException;

  @Override
  public final Integer call() throws IOException {
    if (!nodeTimeout.isPositive()) {
      throw createUsageError("--node-timeout must be positive.");
    }
    try (ApiClient client =
        new ApiClient(
            connection.getUrls(), connection.getToken(), trustedCertificate, nodeTimeout)) {
      runCommand(client);
    }
    return CommandLine.ExitCode.OK;
  }

  final void printTable(ResultTable table) {
    table.print(format, getCommandLine().getOut());
  }

  final OutputFormat getFormat() {
    return format;
  }

  final void printObjects(JsonNode objects) {
    printTable(ResultTable.fromObjects(objects));
  }

  final void printObject(JsonNode object) {
    if (format == OutputFormat.JSON) {
      printLine(object.toString());
    } else {
      printObjects(ApiClient.JSON.createArrayNode().add(object));
    }
  }

  final void printCommit(JsonNode response) {
    if (format == OutputFormat.TABLE) {
      printLine(
          (response.path("replayed").asBoolean() ? "Already committed as" : "Committed")
              + " version "
              + response.path("version")
              + (response.has("skipped_row_count")
                  ? "; rows skipped for MAX FUTURE: " + response.path("skipped_row_count")
                  : "")
              + (response.has("unreached_archives")
                  ? "; expired rows were not deleted from: " + response.path("unreached_archives")
                  : "")
              + (response.has("kept_row_count")
                  ? "; new rows kept: " + response.path("kept_row_count")
                  : ""));
    } else {
      printObject(response);
    }
  }

  final void printLine(String line) {
    getCommandLine().getOut().println(line);
    getCommandLine().getOut().flush();
  }

  /** Prints to standard error, so that standard output stays parseable. */
  final void printProgress(String line) {
    getCommandLine().getErr().println(line);
    getCommandLine().getErr().flush();
  }

  final CommandLine.ParameterException createUsageError(String message) {
    return new CommandLine.ParameterException(getCommandLine(), message);
  }

  final CommandLine getCommandLine() {
    return requireNonNull(spec).commandLine();
  }
}
