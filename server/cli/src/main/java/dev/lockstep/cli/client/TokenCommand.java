package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages tokens. */
@Command(
    name = "token",
    description = "Create, list, enable and revoke access tokens. Needs the admin right.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Enable.class,
      TokenCommand.Revoke.class
    })
public final class TokenCommand {
  private static final String PATH = "/v1/tokens";

  private TokenCommand() {}

  @Command(name = "create", description = "Create a token. Its secret is shown only once.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "What the token is for.")
    private String name = "";

    @Option(names = "--read", paramLabel = "DATASET", description = "A readable dataset, or '*'.")
    private List<String> readDatasets = new ArrayList<>();

    @Option(names = "--write", paramLabel = "DATASET", description = "A writable dataset, or '*'.")
    private List<String> writeDatasets = new ArrayList<>();

    @Option(
        names = "--import",
        paramLabel = "PREFIX",
        description =
            "An s3://bucket/prefix/ from which it may import, within the nodes' import-prefixes.")
    private List<String> importPrefixes = new ArrayList<>();

    @Option(names = "--admin", description = "Grant every right.")
    private boolean isAdmin;

    @Option(
        names = "--principal",
        paramLabel = "PRINCIPAL",
        description =
            "Use this principal's own idempotency keys. Keep it when you rotate the token.")
    private @Nullable String principal;

    @Option(
        names = "--claim",
        paramLabel = "NAME=VALUE",
        description =
            "Make it a tenant's token, which reads only the rows that policies allow. Without --read, it covers the only dataset that has policies.")
    private Map<String, String> claims = new LinkedHashMap<>();

    @Option(
        names = "--expires-at",
        paramLabel = "TIME",
        description = "When it becomes invalid, such as 2030-01-31T00:00:00Z.")
    private @Nullable String expiresAt;

    @Option(
        names = "--max-staleness",
        paramLabel = "DURATION",
        description =
            "How old a version its queries accept while the catalog is down. Default: none.")
    private Duration maxStaleness = Duration.ZERO;

    @Override
    void runCommand(ApiClient client) {
      ObjectNode request =
          ApiClient.JSON
              .createObjectNode()
              .put("name", name)
              .put("admin", isAdmin)
              .put("principal", principal)
              .put("max_staleness_ms", maxStaleness.toMillis())
              .put("expires_at", expiresAt);
      if (!claims.isEmpty()) {
        request.putPOJO("claims", claims);
      }
      if (!readDatasets.isEmpty()) {
        request.putPOJO("read", readDatasets);
      }
      writeDatasets.forEach(request.putArray("write")::add);
      importPrefixes.forEach(request.putArray("import")::add);
      printObject(client.sendOnce("POST", PATH, request, "token list"));
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  static final class ListAll extends ClientCommand {
    @Override
    void runCommand(ApiClient client) {
      printObjects(client.get(PATH).path("tokens"));
    }
  }

  @Command(name = "enable", description = "Enable a token that was restored from a backup.")
  static final class Enable extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The id that 'token list' shows.")
    private String id = "";

    @Override
    void runCommand(ApiClient client) {
      client.sendOnce(
          "POST",
          PATH + "/" + ApiClient.encodeSegment(id) + "/enable",
          /* body= */ null,
          "token list");
    }
  }

  @Command(name = "revoke", description = "Revoke a token on every node.")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The id that 'token list' shows.")
    private String id = "";

    @Override
    void runCommand(ApiClient client) {
      client.sendOnce(
          "DELETE", PATH + "/" + ApiClient.encodeSegment(id), /* body= */ null, "token list");
    }
  }
}
