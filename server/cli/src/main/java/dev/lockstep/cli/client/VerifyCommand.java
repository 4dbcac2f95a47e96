package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Checks the stored objects. */
@Command(
    name = "verify",
    description =
        "Check that every object that a retained version references exists and is intact.")
public final class VerifyCommand extends TaskCommand {
  @Override
  void runCommand(ApiClient client) throws IOException {
    ObjectNode report = runTask(client, "/v1/verify");
    report.remove("remaining_pack_count");
    report.remove("problems").forEach(problem -> printProgress(problem.asText()));
    printObject(report);
    long problemCount = report.required("problem_count").asLong();
    if (problemCount > 0) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED, "%d references are missing or corrupt".formatted(problemCount));
    }
  }
}
