package dev.lockstep.chaos.command;

import static dev.lockstep.chaos.command.Commands.runCommand;
import static java.util.Objects.requireNonNull;

import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.cli.cluster.ProcessPlacement;
import dev.lockstep.cli.cluster.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives each process its own network namespace, and each node a small file system.
 *
 * <p>The command first restarts itself in new user, mount, network and PID namespaces. So it needs
 * no privileges, changes nothing on the host, and leaves no process behind. Its own network
 * namespace routes between those of the processes, which is where partitions drop packets.
 */
final class Namespaces implements ProcessPlacement {
  private static final String INSIDE_PROPERTY = "lockstep.chaos.namespaces";

  /** From the range that RFC 2544 reserves for benchmarks, so that it is no real network's. */
  private static final String ROUTER_ADDRESS = "198.18.0.1";

  private static final long NODE_DISK_BYTES = 512 << 20;
  private static final Duration SPILL_DELETION_TIMEOUT = Duration.ofSeconds(30);

  private final Map<String, String> hosts;
  private final Map<String, Duration> clockOffsets = new HashMap<>();

  private Namespaces(Map<String, String> hosts) {
    this.hosts = Map.copyOf(hosts);
  }

  static boolean isInside() {
    return Boolean.getBoolean(INSIDE_PROPERTY);
  }

  /** Runs {@code lockstep arguments} in new namespaces, and returns its exit code. */
  static int runInside(List<String> arguments) throws IOException, InterruptedException {
    try {
      runCommand("unshare", "--map-root-user", "--net", "ip", "link", "set", "lo", "up");
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "chaos needs Linux with user namespaces, unshare and ip, or --no-namespaces: "
              + e.getMessage(),
          e);
    }
    List<String> command = new ArrayList<>();
    command.addAll(List.of("unshare", "--map-root-user", "--net", "--mount"));
    command.addAll(List.of("--pid", "--mount-proc", "--kill-child"));
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-D" + INSIDE_PROPERTY + "=true", "-cp"));
    command.add(requireNonNull(System.getProperty("java.class.path")));
    command.add(LockstepCommand.class.getName());
    command.addAll(arguments);
    Process child = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(child::destroyForcibly));
    return child.waitFor();
  }

  static Namespaces createForCluster(Path directory, int processesPerRole)
      throws IOException, InterruptedException {
    // A private /run, where ip keeps the names of network namespaces.
    runCommand("mount", "-t", "tmpfs", "tmpfs", "/run");
    runCommand("ip", "link", "set", "lo", "up");
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    Map<String, String> hosts = new HashMap<>();
    for (Role role : Role.values()) {
      for (int index = 0; index < processesPerRole; index++) {
        String name = role.getCommandName() + "-" + index;
        String host = "198.18.1." + (hosts.size() + 1);
        hosts.put(name, host);
        createNetwork(name, host);
        if (role == Role.NODE) {
          Path data = Files.createDirectories(directory.resolve("data").resolve(name));
          runCommand("mount", "-t", "tmpfs", "-o", "size=" + NODE_DISK_BYTES, "tmpfs", data);
        }
      }
    }
    return new Namespaces(hosts);
  }

  /**
   * Gives a node's file system room for DuckDB's spill limit, or takes it back once it is unused.
   */
  static void setDiskEnlarged(Path data, boolean isEnlarged)
      throws IOException, InterruptedException {
    if (!isEnlarged) {
      Polling.waitUntil(
          "the spill files are deleted",
          SPILL_DELETION_TIMEOUT,
          () -> data.toFile().getTotalSpace() - data.toFile().getFreeSpace() < NODE_DISK_BYTES);
    }
    runCommand(
        "mount",
        "--options-mode=ignore",
        "-o",
        "remount,size=" + (isEnlarged ? "6g" : NODE_DISK_BYTES),
        data);
  }

  @Override
  public String getHost(String processName) {
    return requireNonNull(hosts.get(processName), processName);
  }

  @Override
  public List<String> getCommandPrefix(String processName) {
    List<String> prefix = new ArrayList<>(List.of("nsenter", "--net=/run/netns/" + processName));
    Duration clockOffset = clockOffsets.getOrDefault(processName, Duration.ZERO);
    if (!clockOffset.isZero()) {
      prefix.add("env");
      prefix.add("LD_PRELOAD=" + findFaketimeLibrary().orElseThrow());
      prefix.add("FAKETIME=%+d".formatted(clockOffset.toSeconds()));
      prefix.addAll(
          List.of(
              "FAKETIME_DONT_FAKE_MONOTONIC=1",
              "FAKETIME_FORCE_MONOTONIC_FIX=0",
              "NO_FAKE_STAT=1"));
    }
    return prefix;
  }

  /** Shifts the wall clock of the process from its next start. A time namespace cannot do that. */
  void setClockOffset(String processName, Duration offset) {
    clockOffsets.put(processName, offset);
  }

  static Optional<Path> findFaketimeLibrary() {
    return Stream.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64")
        .map(directory -> Path.of(directory, "faketime", "libfaketimeMT.so.1"))
        .filter(Files::exists)
        .findFirst();
  }

  /** Starts or stops silently dropping the packets that {@code source} sends to {@code target}. */
  void setLinkBlocked(String source, String target, boolean blocked)
      throws IOException, InterruptedException {
    String action = blocked ? "add" : "delete";
    runCommand("ip", "rule", action, "from", getHost(source), "to", getHost(target), "blackhole");
  }

  private static void createNetwork(String name, String host)
      throws IOException, InterruptedException {
    runCommand("ip", "netns", "add", name);
    runCommand("ip", "link", "add", name, "type", "veth", "peer", "name", "eth0", "netns", name);
    runCommand("ip", "address", "add", ROUTER_ADDRESS, "peer", host, "dev", name);
    runCommand("ip", "link", "set", name, "up");
    runCommand("ip", "-n", name, "address", "add", host, "peer", ROUTER_ADDRESS, "dev", "eth0");
    runCommand("ip", "-n", name, "link", "set", "lo", "up");
    runCommand("ip", "-n", name, "link", "set", "eth0", "up");
    runCommand("ip", "-n", name, "route", "add", "default", "via", ROUTER_ADDRESS);
  }
}
