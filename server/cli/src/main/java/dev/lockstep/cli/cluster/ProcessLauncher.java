package dev.lockstep.cli.cluster;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Spawns, finds and signals the operating-system processes of a local cluster. */
final class ProcessLauncher {
  private static final String MAIN_CLASS = "dev.lockstep.cli.LockstepCommand";
  private static final String LAUNCH_SCRIPT = "exec-java.sh";

  /** Starts a process in its own session, so that it outlives the terminal. Absent on macOS. */
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(2);

  private final Map<Long, Process> children = new ConcurrentHashMap<>();

  /** Starts {@code process} with the classes of this JVM, and returns its pid. */
  long spawnProcess(ProcessSpec process, ProcessConfigs configs) throws IOException {
    PrivateFiles.writeProperties(process.getConfigFile(), configs.createConfig(process));
    Files.createDirectories(process.getDataDirectory());
    Files.createDirectories(Objects.requireNonNull(process.getLogFile().getParent()));
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    command.addAll(process.placement().getCommandPrefix(process.getName()));
    command.addAll(List.of("bash", "-c", readLaunchScript(), LAUNCH_SCRIPT));
    command.add(Path.of(getSystemProperty("java.home"), "bin", "java").toString());
    command.add(process.role().getCommandName());
    // First, because Linux reports only the start of a long command line.
    command.add(createIdentityArgument(process));
    command.addAll(configs.createJvmOptions(process));
    command.addAll(List.of(MAIN_CLASS, process.role().getCommandName()));
    command.addAll(List.of("--config", process.getConfigFile().toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(process.clusterDirectory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(process.getLogFile().toFile()));
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());

    Process child = builder.start();
    children.put(child.pid(), child);
    awaitJavaCommandLine(child);
    return child.pid();
  }

  private static String readLaunchScript() throws IOException {
    return Resources.toString(
        Resources.getResource(ProcessLauncher.class, LAUNCH_SCRIPT), StandardCharsets.UTF_8);
  }

  /**
   * While the shell replaces itself with Java, the command line is empty, as if the process had
   * exited.
   */
  private static void awaitJavaCommandLine(Process child) {

    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (child.isAlive() && !MonotonicClock.SYSTEM.hasElapsed(startNanos, EXEC_TIMEOUT)) {
      ProcessHandle.Info info = child.info();
      if (info.command().orElse("").endsWith("/java")
          && info.commandLine().orElse("").contains("/bin/java --")) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  /** Returns the live process with {@code pid}, unless the pid now belongs to another program. */
  Optional<ProcessHandle> findProcess(ProcessSpec process, long pid) {
    Process child = children.get(pid);
    if (child != null) {
      return Optional.of(child.toHandle()).filter(_ -> child.isAlive());
    }
    // A zombie has no command line, so it counts as dead too.
    String identity = createIdentityArgument(process);
    return ProcessHandle.of(pid)
        .filter(handle -> handle.info().commandLine().orElse("").contains(identity));
  }

  /** Searches all processes of this machine, and returns the pids of {@code processes} by name. */
  static Map<String, Long> findPids(List<ProcessSpec> processes) {
    Map<String, String> namesByIdentity =
        processes.stream()
            .collect(
                Collectors.toMap(ProcessLauncher::createIdentityArgument, ProcessSpec::getName));
    Map<String, Long> pids = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(
            handle ->
                Splitter.on(' ')
                    .splitToStream(handle.info().commandLine().orElse(""))
                    .flatMap(word -> Optional.ofNullable(namesByIdentity.get(word)).stream())
                    .forEach(name -> pids.put(name, handle.pid())));
    return pids;
  }

  /** Sends a signal that {@link ProcessHandle} cannot, such as STOP or CONT. */
  static void sendSignal(ProcessHandle process, String signal)
      throws IOException, InterruptedException {
    new ProcessBuilder("/bin/sh", "-c", "kill -%s %d".formatted(signal, process.pid()))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  /** Names the process and, by a hash of bounded length, its cluster. */
  private static String createIdentityArgument(ProcessSpec process) {
    String directory = process.clusterDirectory().toString();
    return "-Dlockstep.process=%s@%s"
        .formatted(
            process.getName(),
            Hashing.farmHashFingerprint64().hashString(directory, StandardCharsets.UTF_8));
  }

  private static String getAbsoluteClassPath() {
    return Splitter.on(File.pathSeparatorChar)
        .omitEmptyStrings()
        .splitToStream(getSystemProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static String getSystemProperty(String name) {
    return Objects.requireNonNull(System.getProperty(name), name);
  }
}
