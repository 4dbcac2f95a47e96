package dev.lockstep.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the applications that sign JWTs. */
@Command(
    name = "issuer",
    description = "Manage the applications that sign JWTs for tenants. Needs the admin right.",
    subcommands = {
      IssuerCommand.Create.class,
      IssuerCommand.Replace.class,
      IssuerCommand.ListAll.class,
      IssuerCommand.Enable.class,
      IssuerCommand.Delete.class
    })
public final class IssuerCommand {
  private static final String PATH = "/v1/issuers";
  private static final String LIST_COMMAND = "issuer list";

  private IssuerCommand() {}

  abstract static class NamedCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The claim 'iss' of its JWTs.")
    String name = "";

    String getIssuerPath() {
      return PATH + "/" + ApiClient.encodeSegment(name);
    }
  }

  abstract static class DefinitionCommand extends NamedCommand {
    @Option(
        names = "--public-key",
        required = true,
        paramLabel = "FILE",
        description = "An EC P-256 or RSA public key in PEM. Repeat it to rotate keys.")
    private List<Path> keyFiles = new ArrayList<>();

    @Option(
        names = "--read",
        required = true,
        paramLabel = "DATASET",
        description = "A dataset in which its tenants read what policies allow, or '*'.")
    private List<String> readDatasets = new ArrayList<>();

    @Option(names = "--audience", description = "The required claim 'aud'. Default: lockstep.")
    private @Nullable String audience;

    @Option(
        names = "--max-lifetime",
        paramLabel = "DURATION",
        description = "How long a JWT may be valid. Default: 1h.")
    private @Nullable Duration maxLifetime;

    @Option(
        names = "--max-staleness",
        paramLabel = "DURATION",
        description =
            "How old a version its tenants' queries accept while the catalog is down. Default: none.")
    private Duration maxStaleness = Duration.ZERO;

    ObjectNode createRequest() throws IOException {
      ObjectNode request =
          ApiClient.JSON
              .createObjectNode()
              .put("name", name)
              .put("audience", audience)
              .put("max_staleness_ms", maxStaleness.toMillis())
              .putPOJO("read", readDatasets)
              .put(
                  "max_lifetime_ms",
                  maxLifetime == null ? null : Long.valueOf(maxLifetime.toMillis()));
      for (Path file : keyFiles) {
        request.withArrayProperty("public_keys").add(new String(Files.readAllBytes(file), UTF_8));
      }
      return request;
    }
  }

  @Command(name = "create", description = "Accept the JWTs of an application.")
  static final class Create extends DefinitionCommand {
    @Override
    void runCommand(ApiClient client) throws IOException {
      client.sendOnce("POST", PATH, createRequest(), LIST_COMMAND);
    }
  }

  @Command(name = "replace", description = "Replace all keys and settings of an issuer.")
  static final class Replace extends DefinitionCommand {
    @Override
    void runCommand(ApiClient client) throws IOException {
      client.sendOnce("PUT", getIssuerPath(), createRequest(), LIST_COMMAND);
    }
  }

  @Command(name = "list", description = "List the issuers.")
  static final class ListAll extends ClientCommand {
    @Override
    void runCommand(ApiClient client) {
      printObjects(client.get(PATH).path("issuers"));
    }
  }

  @Command(name = "enable", description = "Enable an issuer that was restored from a backup.")
  static final class Enable extends NamedCommand {
    @Override
    void runCommand(ApiClient client) {
      client.sendOnce("POST", getIssuerPath() + "/enable", /* body= */ null, LIST_COMMAND);
    }
  }

  @Command(name = "delete", description = "Refuse all JWTs of an issuer, on every node.")
  static final class Delete extends NamedCommand {
    @Override
    void runCommand(ApiClient client) {
      client.sendOnce("DELETE", getIssuerPath(), /* body= */ null, LIST_COMMAND);
    }
  }
}
