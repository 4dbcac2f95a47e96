package dev.lockstep.cli.client;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the limits on tenants and tokens. */
@Command(
    name = "quota",
    description = "Limit the queries of a tenant or token. Needs the admin right.",
    subcommands = {
      QuotaCommand.SetLimits.class,
      QuotaCommand.ListAll.class,
      QuotaCommand.Delete.class
    })
public final class QuotaCommand {
  private static final String PATH = "/v1/quotas";
  private static final String LIST_COMMAND = "quota list";

  private QuotaCommand() {}

  abstract static class SubjectCommand extends ClientCommand {
    @Parameters(
        paramLabel = "SUBJECT",
        description =
            "tenant:ID, principal:NAME, token:ID, 'issuer:NAME tenant:ID', or issuer:NAME for each of its tenants.")
    private String subject = "";

    String getQuotaPath() {
      return PATH + "/" + ApiClient.encodeSegment(subject);
    }
  }

  @Command(name = "set", description = "Replace all limits of a subject. They apply on each node.")
  static final class SetLimits extends SubjectCommand {
    @Option(names = "--cores", description = "The mean CPU use over 5 s, such as 0.5.")
    private @Nullable Double cores;

    @Option(
        names = "--concurrent-statements",
        paramLabel = "COUNT",
        description = "The queries that may run at once.")
    private @Nullable Long concurrentStatements;

    @Override
    void runCommand(ApiClient client) {
      client.sendOnce(
          "PUT",
          getQuotaPath(),
          ApiClient.JSON
              .createObjectNode()
              .put("cores", cores)
              .put("concurrent_statements", concurrentStatements),
          LIST_COMMAND);
    }
  }

  @Command(name = "list", description = "List the quotas.")
  static final class ListAll extends ClientCommand {
    @Override
    void runCommand(ApiClient client) {
      printObjects(client.get(PATH).path("quotas"));
    }
  }

  @Command(name = "delete", description = "Remove the limits of a subject.")
  static final class Delete extends SubjectCommand {
    @Override
    void runCommand(ApiClient client) {
      client.sendOnce("DELETE", getQuotaPath(), /* body= */ null, LIST_COMMAND);
    }
  }
}
