package dev.lockstep.duckdb.process;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Workload;
import dev.lockstep.duckdb.child.ChildMain;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.ProcessControl;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One DuckDB process, from its launch to the removal of its files. Thread-safe. */
public final class ChildProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ChildProcess.class);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration UNSTOPPABLE_REPORT_TIMEOUT = Duration.ofSeconds(30);

  /** The heap starts small and shrinks again. The supervisor limits it with all other memory. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseSerialGC",
          "-Xms32m",
          "-Xmn16m",
          "-XX:MaxRAMPercentage=50",
          "-XX:-ShrinkHeapInSteps",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-CreateCoredumpOnCrash",
          "-XX:-UsePerfData",
          "-XX:TrimNativeHeapInterval=60000",
          "-XX:CICompilerCount=2",
          // The driver converts nested timestamps through the default time zone.
          "-Duser.timezone=UTC");

  /** The whole environment: the node's may hold credentials. See journal/node-runtime.md. */
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "LC_ALL",
          "C.UTF-8",
          "GLIBC_TUNABLES",
          "glibc.malloc.tcache_count=512:glibc.malloc.trim_threshold=268435456"
              + ":glibc.malloc.mmap_threshold=16777216:glibc.malloc.top_pad=16777216");

  private final Workload workload;
  private final Path directory;
  private final Process process;
  private final Writer commands;
  private final AtomicLong cpuNanos = new AtomicLong();
  private final CompletableFuture<@Nullable Void> readiness = new CompletableFuture<>();
  private final CompletableFuture<ExitCause> exitCause = new CompletableFuture<>();
  private final Map<String, Runnable> unstoppableListeners = new ConcurrentHashMap<>();
  private final UsageCounter usage = new UsageCounter();
  private final Set<InstanceSettings> instances = ConcurrentHashMap.newKeySet();

  ChildProcess(Workload workload) {
    this.workload = workload;
    try {
      // Only the owner can enter it. The data directory may be too long for a socket's path.
      directory = Files.createTempDirectory("lockstep-duckdb-").toAbsolutePath();
      ProcessBuilder builder =
          new ProcessBuilder(createCommand(workload, directory)).redirectErrorStream(true);
      builder.environment().clear();
      builder.environment().putAll(ENVIRONMENT);
      builder.environment().put("CLASSPATH", requireNonNull(System.getProperty("java.class.path")));
      process = builder.start();
    } catch (IOException e) {
      LOG.error("Launching the DuckDB process for {} failed", workload, e);
      throw createStartError();
    }
    commands = process.outputWriter(StandardCharsets.UTF_8);
    Thread.ofPlatform().name("duckdb-output").daemon().start(this::monitorProcess);
    runLater(
        START_TIMEOUT,
        () -> {
          if (!readiness.isDone()) {
            kill(ExitCause.STOPPED);
          }
        });
  }

  private static List<String> createCommand(Workload workload, Path directory) {
    return ImmutableList.<String>builder()
        .add(System.getProperty("java.home") + "/bin/java")
        .addAll(JVM_OPTIONS)
        // Planning runs little Java code, and C2 would take a third of its start.
        .add("-XX:TieredStopAtLevel=" + (workload == Workload.PLANNING ? 1 : 4))
        .add("-Djava.io.tmpdir=" + directory, "-XX:ErrorFile=" + directory.resolve("crash.log"))
        .add(ChildMain.class.getName(), workload.name())
        .build();
  }

  private static LockstepException createStartError() {
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "the node cannot start its SQL engine; the node's log has the cause");
  }

  private static void runLater(Duration delay, Runnable task) {
    CompletableFuture.delayedExecutor(
            delay.toNanos(), TimeUnit.NANOSECONDS, Futures.VIRTUAL_THREADS)
        .execute(task);
  }

  private void monitorProcess() {
    try {
      // If the machine runs out of memory, the kernel then kills this process before the node.
      Files.writeString(Path.of("/proc/" + process.pid() + "/oom_score_adj"), "1000");
    } catch (IOException e) {
      LOG.warn("Setting oom_score_adj of {} failed: {}", this, e.toString());
    }
    forwardOutput();
    int exitCode = process.onExit().join().exitValue();
    if (exitCause.complete(ExitCause.fromExitCode(exitCode))) {
      LOG.warn("{} ended with exit code {}", this, exitCode);
    }
    readiness.completeExceptionally(createStartError());
    deleteDirectory(directory);
    instances.forEach(settings -> deleteDirectory(settings.getSpillDirectory(process.pid())));
  }

  private void forwardOutput() {
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.equals(ProcessControl.READY_LINE)) {
          readiness.complete(null);
        } else if (line.startsWith(ProcessControl.UNSTOPPABLE_LINE)) {
          String connectionId = line.substring(ProcessControl.UNSTOPPABLE_LINE.length());
          unstoppableListeners.getOrDefault(connectionId, () -> {}).run();
        } else if (line.startsWith(ProcessControl.CANCELLED_LINE)) {
          usage.removeUser();
        } else {
          LOG.warn("{}: {}", this, line);
        }
      }
    } catch (IOException e) {
      LOG.debug("The output of {} was closed", this, e);
    }
  }

  private static void deleteDirectory(Path path) {
    try {
      if (Files.exists(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      LOG.warn("Deleting {} failed", path, e);
    }
  }

  /** Completes when the process accepts connections, or fails if it never will. */
  public CompletableFuture<@Nullable Void> getReadiness() {
    return readiness;
  }

  public UsageCounter getUsage() {
    return usage;
  }

  public long getPid() {
    return process.pid();
  }

  public boolean isRunning() {
    return !exitCause.isDone();
  }

  /** Connects a socket, whose first request must be {@code settings}. */
  public MessageChannel openChannel(InstanceSettings settings) throws IOException {
    instances.add(settings);
    return new MessageChannel(
        SocketChannel.open(
            UnixDomainSocketAddress.of(directory.resolve(ProcessControl.SOCKET_NAME))));
  }

  /**
   * Returns why a connection failed. A process that fails connections and stays alive is killed.
   */
  public CompletableFuture<ExitCause> reportLostConnection() {
    runLater(EXIT_TIMEOUT, () -> kill(ExitCause.CRASH));
    return exitCause;
  }

  /**
   * Removes one user from {@link #getUsage} once the request has stopped. Runs {@code
   * onUnstoppable} if the process exits because it does not stop.
   */
  public void cancelRequest(long connectionId, Runnable onUnstoppable) {
    String key = Long.toString(connectionId);
    unstoppableListeners.put(key, onUnstoppable);
    runLater(UNSTOPPABLE_REPORT_TIMEOUT, () -> unstoppableListeners.remove(key));
    sendCommand(ProcessControl.CANCEL_COMMAND + connectionId);
  }

  void closeDatabase(long databaseId) {
    if (instances.removeIf(settings -> settings.databaseId() == databaseId)) {
      sendCommand(ProcessControl.CLOSE_COMMAND + databaseId);
    }
  }

  /** Returns at once, also if the process has stopped reading. */
  private void sendCommand(String command) {
    Thread.startVirtualThread(
        () -> {
          try {
            commands.write(command + "\n");
            commands.flush();
          } catch (IOException e) {
            LOG.debug("{} ended before the command {}", this, command, e);
          }
        });
  }

  /** Only the first cause counts. */
  public void kill(ExitCause cause) {
    exitCause.complete(cause);
    process.toHandle().destroyForcibly();
  }

  Workload getWorkload() {
    return workload;
  }

  /** After the process has ended, returns the last value that was read. */
  long readCpuNanos() {
    return cpuNanos.accumulateAndGet(
        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos(), Math::max);
  }

  long readResidentBytes() {
    return ProcessControl.readResidentBytes(process.pid());
  }

  @Override
  public String toString() {
    return "DuckDB process " + process.pid() + " for " + workload;
  }
}
