package dev.lockstep.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Explains the failure of a process with the end of its log. */
final class ProcessLogs {
  private static final int TAIL_BYTES = 16_384;
  private static final int TAIL_LINE_COUNT = 8;

  private ProcessLogs() {}

  static LockstepException createFailure(ProcessSpec process, String problem) {
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "%s %s. The end of %s:%n%s"
            .formatted(
                process.getName(), problem, process.getLogFile(), readTail(process.getLogFile())));
  }

  private static String readTail(Path logFile) {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - TAIL_BYTES));
      List<String> lines = new String(input.readNBytes(TAIL_BYTES), UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - TAIL_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      return "(unreadable: " + e + ")";
    }
  }
}
