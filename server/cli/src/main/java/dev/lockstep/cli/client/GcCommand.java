package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Previews cleanup. */
@Command(name = "gc", description = "Report what cleanup would delete now.")
public final class GcCommand extends TaskCommand {
  @Option(names = "--dry-run", description = "Required: nodes delete garbage continuously.")
  private boolean isDryRun;

  @Override
  void runCommand(ApiClient client) throws IOException {
    if (!isDryRun) {
      throw createUsageError("Nodes delete garbage continuously; --dry-run shows what is due.");
    }
    ObjectNode report = runTask(client, "/v1/gc");
    report.remove("sample_keys").forEach(key -> printProgress("would delete " + key.asText()));
    printObject(report);
  }
}
