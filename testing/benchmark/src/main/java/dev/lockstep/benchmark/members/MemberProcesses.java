package dev.lockstep.benchmark.members;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Runs lightweight members in up to ten processes, so that a signal hits a tenth of them.
 * Thread-safe.
 */
public final class MemberProcesses implements AutoCloseable {
  /** The names of all members start with this. */
  public static final String NAME_PREFIX = "member-";

  private static final int MAX_PROCESS_COUNT = 10;

  /**
   * The members and their load.
   *
   * @param queriesPerSecond of all members together
   * @param datasets the most popular first
   */
  public record Settings(int memberCount, double queriesPerSecond, List<String> datasets) {
    public Settings {
      checkArgument(memberCount >= 0, "memberCount=%s is negative", memberCount);
      checkArgument(queriesPerSecond > 0, "queriesPerSecond=%s is not positive", queriesPerSecond);
    }
  }

  private final Path clusterDirectory;
  private final Settings settings;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  public MemberProcesses(Path clusterDirectory, Settings settings) {
    this.clusterDirectory = clusterDirectory;
    this.settings = settings;
  }

  /**
   * The arguments are a node's config file, a name prefix, the member count, the query rate and the
   * datasets.
   */
  public static void main(String[] arguments) throws IOException {
    ProcessHandle.current()
        .parent()
        .ifPresent(
            parent -> {
              var _ = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1));
            });
    NodeConfigFile config = new NodeConfigFile(ConfigValues.readFile(Path.of(arguments[0])));
    MemberGroup group = new MemberGroup(config, arguments[1], Integer.parseInt(arguments[2]));
    Runtime.getRuntime().addShutdownHook(new Thread(group::leaveCluster));
    group.runQueries(
        List.of(arguments).subList(4, arguments.length), Double.parseDouble(arguments[3]));
  }

  /** Starts the processes that are not running, and does not wait for their members to join. */
  public synchronized void startProcesses() throws IOException {
    while (processes.size() < Math.min(settings.memberCount, MAX_PROCESS_COUNT)) {
      processes.add(startProcess(processes.size()));
    }
  }

  private Process startProcess(int index) throws IOException {
    List<String> command =
        Lists.newArrayList(
            ProcessHandle.current().info().command().orElseThrow(),
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:MaxRAMPercentage=3",
            // Ten processes would otherwise spend minutes of CPU time on compiling the same code.
            "-XX:TieredStopAtLevel=1",
            "-cp",
            requireNonNull(System.getProperty("java.class.path")),
            MemberProcesses.class.getName(),
            clusterDirectory.resolve("config/node-0.properties").toString(),
            NAME_PREFIX + index + "-",
            Integer.toString(Math.ceilDiv(settings.memberCount - index, MAX_PROCESS_COUNT)),
            Double.toString(settings.queriesPerSecond));
    command.addAll(settings.datasets);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(clusterDirectory.resolve("logs/members.log").toFile()))
        .start();
  }

  /** Sends SIGKILL to one process, and returns its name. */
  public synchronized String killProcess() throws InterruptedException {
    checkState(!processes.isEmpty(), "no lightweight member is running; pass --members");
    processes.removeLast().destroyForcibly().waitFor();
    return NAME_PREFIX + processes.size();
  }

  public Stream<ProcessHandle> streamProcesses() {
    return processes.stream().map(Process::toHandle);
  }

  /** Lets all members leave the cluster. */
  public synchronized void stopProcesses() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
    processes.clear();
  }

  @Override
  public void close() {
    stopProcesses();
  }
}
