package dev.lockstep.chaos.command;

import static java.util.Objects.requireNonNull;

import dev.lockstep.chaos.check.HistoryChecker;
import dev.lockstep.chaos.check.Report;
import dev.lockstep.chaos.history.History;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lockstep chaos check}. */
@Command(name = "check", description = "Check the histories of all recorders of a run.")
final class ChaosCheckCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One history per recorder.")
  private List<Path> files = List.of();

  @Override
  public Integer call() throws IOException {
    return checkFiles(files, requireNonNull(spec).commandLine().getOut());
  }

  /** Prints the report, and returns the exit code. */
  static int checkFiles(List<Path> files, PrintWriter output) throws IOException {
    List<History> histories = new ArrayList<>();
    for (Path file : files) {
      histories.add(History.readFile(file));
    }
    Report report = HistoryChecker.checkHistories(histories);
    report.printReport(output);
    return report.violations().isEmpty() ? 0 : 1;
  }
}
