package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.cli.role.BackupRestoreCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages backups. */
@Command(
    name = "backup",
    description = "Back up the running warehouse, or restore one.",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.ListAll.class,
      BackupCommand.Verify.class,
      BackupCommand.Prune.class,
      BackupCommand.Schedule.class,
      BackupCommand.Unschedule.class,
      BackupRestoreCommand.class
    })
public final class BackupCommand {
  private static final String PATH = "/v1/backups";
  private static final String SCHEDULE_PATH = PATH + "/schedule";
  private static final String SHOW_SCHEDULE_COMMAND = "backup schedule";
  private static final String URI_DESCRIPTION =
      "s3://bucket/prefix, under the node option backup-prefixes.";

  private BackupCommand() {}

  /** A command on one location. */
  abstract static class LocationCommand extends TaskCommand {
    @Parameters(paramLabel = "URI", description = URI_DESCRIPTION)
    private String uri = "";

    final ObjectNode createRequest() {
      return ApiClient.JSON.createObjectNode().put("uri", uri);
    }

    final JsonNode fetchBackups(ApiClient client) {
      return client.get(ApiClient.appendQuery(PATH, createRequest())).path("backups");
    }
  }

  @Command(
      name = "create",
      description = "Back up the latest version and the tagged ones, copying only new objects.")
  static final class Create extends LocationCommand {
    @Override
    void runCommand(ApiClient client) throws IOException {
      printObject(runTask(client, PATH, createRequest()));
    }
  }

  @Command(name = "list", description = "List the backups, oldest first.")
  static final class ListAll extends LocationCommand {
    @Override
    void runCommand(ApiClient client) {
      printObjects(fetchBackups(client));
    }
  }

  @Command(name = "verify", description = "Check that every object of every backup is intact.")
  static final class Verify extends LocationCommand {
    @Override
    void runCommand(ApiClient client) throws IOException {
      printVerification(runTask(client, PATH + "/verify", createRequest()));
    }
  }

  @Command(name = "prune", description = "Delete old backups. The newest always stays.")
  static final class Prune extends LocationCommand {
    @Option(
        names = "--keep",
        required = true,
        paramLabel = "DURATION",
        description = "The age above which a backup is deleted.")
    private Duration keepDuration = Duration.ZERO;

    @Override
    void runCommand(ApiClient client) throws IOException {
      // A paused node can run the request long after another node has answered it.
      long maxBackupId =
          fetchBackups(client)
              .valueStream()
              .mapToLong(backup -> backup.path("id").asLong())
              .max()
              .orElse(0);
      printObject(
          runTask(
              client,
              PATH + "/prune",
              createRequest()
                  .put("keep_ms", TimeUnit.MILLISECONDS.convert(keepDuration))
                  .put("max_backup_id", maxBackupId)));
    }
  }

  @Command(
      name = "schedule",
      description =
          "Have the cluster create and prune backups. Without arguments, show the schedule.")
  static final class Schedule extends ClientCommand {
    @Parameters(paramLabel = "URI", arity = "0..1", description = URI_DESCRIPTION)
    private @Nullable String uri;

    @Option(names = "--every", paramLabel = "DURATION", description = "The time between backups.")
    private @Nullable Duration interval;

    @Option(
        names = "--keep",
        paramLabel = "DURATION",
        description = "The age above which any backup at URI is deleted.")
    private @Nullable Duration keepDuration;

    @Override
    void runCommand(ApiClient client) {
      if (uri != null && interval != null && keepDuration != null) {
        printObject(
            client.sendOnce(
                "PUT",
                SCHEDULE_PATH,
                ApiClient.JSON
                    .createObjectNode()
                    .put("uri", uri)
                    .put("interval_ms", TimeUnit.MILLISECONDS.convert(interval))
                    .put("keep_ms", TimeUnit.MILLISECONDS.convert(keepDuration)),
                SHOW_SCHEDULE_COMMAND));
      } else if (uri == null && interval == null && keepDuration == null) {
        printObject(client.get(SCHEDULE_PATH));
      } else {
        throw createUsageError("Give URI, --every and --keep together.");
      }
    }
  }

  @Command(name = "unschedule", description = "Stop the scheduled backups. Existing ones stay.")
  static final class Unschedule extends ClientCommand {
    @Override
    void runCommand(ApiClient client) {
      client.sendOnce("DELETE", SCHEDULE_PATH, /* body= */ null, SHOW_SCHEDULE_COMMAND);
    }
  }
}
