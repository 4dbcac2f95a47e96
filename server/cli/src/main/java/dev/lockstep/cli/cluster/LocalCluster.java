package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalogserver.CatalogServer;
import dev.lockstep.catalogserver.MemberRole;
import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.LoopbackPorts;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.server.StoreEndpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * A cluster whose processes run on this machine, on loopback. Its state is in its directory, so any
 * number of threads and programs can control it, and the processes outlive them.
 */
public final class LocalCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  /** A node waits up to 20 s for its requests, and then stops its services. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  /** The condition of one process. */
  public enum State {
    READY,
    /** Running, but starting, catching up or paused. */
    NOT_READY,
    STOPPED
  }

  private final ProcessLauncher launcher = new ProcessLauncher();
  private final Path directory;
  private final ClusterSettings settings;
  private final List<ProcessSpec> processes;

  private LocalCluster(Path directory, ProcessPlacement placement) {
    this.directory = directory;
    this.settings = ClusterSettings.read(directory);
    this.processes = ProcessSpec.listProcesses(directory, settings.options(), placement);
  }

  /** Opens an existing cluster, running or not. */
  public static LocalCluster open(Path directory) {
    return open(directory, ProcessPlacement.LOOPBACK);
  }

  private static LocalCluster open(Path directory, ProcessPlacement placement) {
    try {
      return new LocalCluster(
          Files.exists(directory) ? directory.toRealPath() : directory, placement);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Creates or reopens the cluster in {@code directory}, starts its stopped processes, and returns
   * when all are ready. On failure it stops the processes that it started.
   */
  public static LocalCluster start(Path directory, ClusterOptions options)
      throws IOException, InterruptedException {
    return start(directory, options, ProcessPlacement.LOOPBACK);
  }

  /** Like {@link #start(Path, ClusterOptions)}. The placement is not stored in the directory. */
  public static LocalCluster start(
      Path directory, ClusterOptions options, ProcessPlacement placement)
      throws IOException, InterruptedException {
    ClusterDirectory.applyOptions(directory.toAbsolutePath(), options);
    LocalCluster cluster = open(directory, placement);
    cluster.startProcesses(true);
    return cluster;
  }

  /** Returns the secrets and options. */
  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the token, and the URLs and current pids of the processes. */
  public ClusterFile readClusterFile() {
    return ClusterFile.read(directory);
  }

  public List<String> getProcessNames() {
    return processes.stream().map(ProcessSpec::getName).toList();
  }

  public List<String> getProcessNames(Role role) {
    return getProcesses(role).stream().map(ProcessSpec::getName).toList();
  }

  /** Returns the options that {@code name} is started with, such as a node's catalog address. */
  public Map<String, String> getProcessConfig(String name) {
    return createConfigs(settings).createConfig(getProcess(name));
  }

  /** Returns the options of the first node, even if the cluster has none. */
  public Map<String, String> getNodeConfig() {
    return createConfigs(settings)
        .createConfig(new ProcessSpec(directory, Role.NODE, 0, settings.options().basePort()));
  }

  public Path getDataDirectory(String name) {
    return getProcess(name).getDataDirectory();
  }

  public Path getLogFile(String name) {
    return getProcess(name).getLogFile();
  }

  public State probeState(String name) {
    ProcessSpec process = getProcess(name);
    if (!isRunning(process)) {
      return State.STOPPED;
    }
    return ReadinessProbe.isReady(process) ? State.READY : State.NOT_READY;
  }

  public Optional<String> findCatalogLeader() {
    return getProcesses(Role.CATALOG).stream()
        .filter(process -> MemberRole.probeRole(process.getMemberAddress()) == MemberRole.LEADER)
        .map(ProcessSpec::getName)
        .findFirst();
  }

  /** Spawns a stopped process with its old ports and data directory. Does not wait for it. */
  public void startProcess(String name) throws InterruptedException {
    startProcess(name, Map.of());
  }

  /** Like {@link #startProcess(String)}. {@code nodeOptions} apply to this start only. */
  public void startProcess(String name, Map<String, String> nodeOptions)
      throws InterruptedException {
    ProcessSpec process = getProcess(name);
    // A process that was killed just now may still be exiting.
    checkArgument(awaitExit(process), "%s is already running", name);
    spawnStoppedProcesses(
        List.of(process), settings.replaceOptions(settings.options().withNodeOptions(nodeOptions)));
  }

  /** Blocks until {@code name} is ready. Throws, with the end of its log, if it exits instead. */
  public void awaitReady(String name) throws InterruptedException {
    awaitReady(List.of(getProcess(name)));
  }

  /** Sends SIGKILL and waits for the exit. Does nothing if the process is stopped. */
  public void killProcess(String name) throws InterruptedException {
    ProcessSpec process = getProcess(name);
    findHandle(process).ifPresent(ProcessHandle::destroyForcibly);
    if (!awaitExit(process)) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, name + " did not exit after SIGKILL");
    }
  }

  /** Sends SIGTERM, and SIGKILL if the process has not drained in time. */
  public void stopProcess(String name) throws IOException, InterruptedException {
    stopProcesses(List.of(getProcess(name)));
  }

  public void pauseProcess(String name) throws IOException, InterruptedException {
    sendSignal(getProcess(name), "STOP");
  }

  public void resumeProcess(String name) throws IOException, InterruptedException {
    sendSignal(getProcess(name), "CONT");
  }

  /** Empties the data directory of a stopped process. */
  public void wipeProcess(String name) throws IOException {
    ProcessSpec process = getProcess(name);
    checkArgument(!isRunning(process), "%s must be stopped before it is wiped", name);
    MoreFiles.deleteDirectoryContents(
        process.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Stops every process and keeps the data. Nodes go first, since they drain into the others. */
  public void stopAll() throws IOException, InterruptedException {
    recordMissingPids();
    stopProcesses(getProcesses(Role.NODE));
    stopProcesses(processes);
  }

  /** Starts the store and the catalog, which is created empty if all its disks are lost. */
  public void prepareCatalogRestore() throws IOException, InterruptedException {
    checkArgument(
        getProcesses(Role.NODE).stream().noneMatch(this::isRunning),
        "nodes are running; run 'lockstep cluster down --dir %s' first",
        directory);
    if (findCatalogLeader().isEmpty()) {
      CatalogServer.requestBootstrap(getProcesses(Role.CATALOG).getFirst().getDataDirectory());
    }
    startProcesses(false);
  }

  boolean isAnyProcessRunning() {
    return processes.stream().anyMatch(this::isRunning);
  }

  private void startProcesses(boolean includeNodes) throws IOException, InterruptedException {
    recordMissingPids();
    boolean isReopened =
        getProcesses(Role.STORE).stream().anyMatch(store -> Files.exists(store.getDataDirectory()));
    List<ProcessSpec> spawned = new ArrayList<>();
    try {
      List<ProcessSpec> dependencies =
          processes.stream().filter(process -> process.role() != Role.NODE).toList();
      processes.stream().filter(process -> !isRunning(process)).forEach(this::checkPortsFree);
      spawned.addAll(spawnStoppedProcesses(dependencies, settings));
      awaitReady(dependencies);
      if (includeNodes) {
        if (isReopened) {
          recordChangedStoreEndpoints();
        }
        spawned.addAll(spawnStoppedProcesses(getProcesses(Role.NODE), settings));
        awaitReady(processes);
      }
    } catch (RuntimeException | InterruptedException e) {
      stopProcesses(spawned);
      throw e;
    }
  }

  /**
   * The store of this directory is the warehouse's on whichever ports it runs. The first node's
   * config file has the recorded endpoints, so they change only if that node is about to start.
   */
  private void recordChangedStoreEndpoints() throws IOException {
    Path previousConfigFile =
        new ProcessSpec(directory, Role.NODE, 0, settings.options().basePort()).getConfigFile();
    if (settings.options().nodeCount() == 0
        || settings.options().nodeOptions().containsKey("store-endpoints")) {
      return;
    }
    NodeConfigFile config = new NodeConfigFile(ConfigValues.of(getNodeConfig()));
    List<URI> endpoints = config.createStoreConfig().endpoints();
    if (!Files.exists(previousConfigFile)
        || !endpoints.equals(
            new NodeConfigFile(ConfigValues.readFile(previousConfigFile))
                .createStoreConfig()
                .endpoints())) {
      try (Catalog catalog = ZooKeeperCatalog.connect(config.createCatalogConfig())) {
        StoreEndpoints.read(catalog).replaceEndpoints(endpoints);
      }
    }
  }

  /** Records the processes that an interrupted command has spawned. */
  private void recordMissingPids() {
    Map<String, Long> found =
        ProcessLauncher.findPids(processes.stream().filter(p -> !isRunning(p)).toList());
    if (!found.isEmpty()) {
      DirectoryLock.runLocked(
          directory,
          () -> {
            Map<String, Long> pids = readPids();
            pids.putAll(found);
            writePids(pids);
            return pids;
          });
    }
  }

  private List<ProcessSpec> spawnStoppedProcesses(
      List<ProcessSpec> candidates, ClusterSettings startSettings) {
    ProcessConfigs configs = createConfigs(startSettings);
    return DirectoryLock.runLocked(
        directory,
        () -> {
          List<ProcessSpec> stopped = candidates.stream().filter(p -> !isRunning(p)).toList();
          Map<String, Long> pids = readPids();
          try {
            for (ProcessSpec process : stopped) {
              pids.put(process.getName(), launcher.spawnProcess(process, configs));
            }
          } finally {
            writePids(pids);
          }
          return stopped;
        });
  }

  private void awaitReady(List<ProcessSpec> candidates) throws InterruptedException {
    List<ProcessSpec> pending = new ArrayList<>(candidates);
    BooleanSupplier allReady =
        () -> {
          for (ProcessSpec process : candidates) {
            if (!isRunning(process)) {
              throw ProcessLogs.createFailure(process, "exited");
            }
          }
          pending.removeIf(ReadinessProbe::isReady);
          return pending.isEmpty();
        };
    if (!waitUntil(allReady, READY_TIMEOUT)) {
      throw ProcessLogs.createFailure(
          pending.getFirst(), "is not ready after " + READY_TIMEOUT.toSeconds() + " s");
    }
  }

  private void stopProcesses(List<ProcessSpec> targets) throws IOException, InterruptedException {
    for (ProcessSpec process : targets) {
      findHandle(process).ifPresent(ProcessHandle::destroy);
      // A paused process cannot handle SIGTERM.
      sendSignal(process, "CONT");
    }
    waitUntil(() -> targets.stream().noneMatch(this::isRunning), DRAIN_TIMEOUT);
    for (ProcessSpec process : targets) {
      killProcess(process.getName());
    }
  }

  /** Returns whether the process is gone within a short timeout. It releases its ports last. */
  private boolean awaitExit(ProcessSpec process) throws InterruptedException {
    if (!waitUntil(() -> !isRunning(process), EXIT_TIMEOUT)) {
      return false;
    }
    waitUntil(() -> LoopbackPorts.isFree(process.port()), EXIT_TIMEOUT);
    return true;
  }

  private void checkPortsFree(ProcessSpec process) {
    for (int port : process.getAllPorts()) {
      checkArgument(
          LoopbackPorts.isFree(port),
          "port %s, which %s needs, is in use; choose another --base-port",
          port,
          process.getName());
    }
  }

  private void sendSignal(ProcessSpec process, String signal)
      throws IOException, InterruptedException {
    Optional<ProcessHandle> handle = findHandle(process);
    if (handle.isPresent()) {
      ProcessLauncher.sendSignal(handle.get(), signal);
    }
  }

  private boolean isRunning(ProcessSpec process) {
    return findHandle(process).isPresent();
  }

  private Optional<ProcessHandle> findHandle(ProcessSpec process) {
    return Optional.ofNullable(readPids().get(process.getName()))
        .flatMap(pid -> launcher.findProcess(process, pid));
  }

  private Map<String, Long> readPids() {
    Map<String, Long> pids = new HashMap<>();
    if (Files.exists(directory.resolve(ClusterFile.FILE_NAME))) {
      readClusterFile().processes().forEach(process -> pids.put(process.name(), process.pid()));
    }
    return pids;
  }

  private void writePids(Map<String, Long> pids) throws IOException {
    List<ProcessInfo> infos = new ArrayList<>();
    for (ProcessSpec process : processes) {
      Optional.ofNullable(pids.get(process.getName()))
          .ifPresent(pid -> infos.add(process.createInfo(pid)));
    }
    PrivateFiles.writeJson(
        directory.resolve(ClusterFile.FILE_NAME),
        new ClusterFile(settings.token(), settings.findStoreCredentials(), infos));
  }

  private ProcessConfigs createConfigs(ClusterSettings startSettings) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new ProcessConfigs(
        startSettings, processes, memoryBytes >> 20, Runtime.getRuntime().availableProcessors());
  }

  private List<ProcessSpec> getProcesses(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  private ProcessSpec getProcess(String name) {
    return processes.stream()
        .filter(process -> process.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the cluster has no process '%s'; it has %s"
                        .formatted(name, getProcessNames())));
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!condition.getAsBoolean()) {
      if (MonotonicClock.SYSTEM.hasElapsed(startNanos, timeout)) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
