package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Changes the members of the catalog and the store with the operator's commands, and back. */
record MemberChangeFaults(
    LocalCluster cluster, @Nullable Namespaces namespaces, Path directory, Duration duration) {
  /** Within the range of the cluster's store ports, and above those of its three members. */
  private static final int SPARE_PORT_OFFSET = 50;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  String replaceCatalogMember(String name) throws IOException, InterruptedException {
    Map<String, String> config = cluster.getProcessConfig(name);
    String address =
        Splitter.on(',')
            .splitToList(requireNonNull(config.get("members")))
            .get(Integer.parseInt(requireNonNull(config.get("member-index"))));
    changeMembers("catalog-members", name, "--remove", address);
    cluster.killProcess(name);
    cluster.wipeProcess(name);
    Thread.sleep(duration);
    cluster.startProcess(name);
    changeMembers("catalog-members", name, "--add", address);
    return name;
  }

  /** The added member shares the host and the zone of {@code neighbor}. */
  String addAndRemoveStoreMember(String neighbor) throws IOException, InterruptedException {
    Map<String, String> config = cluster.getProcessConfig(neighbor);
    URI neighborUrl = URI.create(requireNonNull(config.get("advertised-url")));
    int port = neighborUrl.getPort() + SPARE_PORT_OFFSET;
    String url = "http://%s:%d".formatted(neighborUrl.getHost(), port);
    Path dataDirectory = directory.resolve("data").resolve("store-added");
    List<String> command =
        new ArrayList<>(namespaces == null ? List.of() : namespaces.getCommandPrefix(neighbor));
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(
        List.of(
            "-Xmx512m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            requireNonNull(System.getProperty("java.class.path"))));
    command.addAll(
        List.of(LockstepCommand.class.getName(), "store", "--config", getConfigFile(neighbor)));
    command.addAll(
        List.of("--port=" + port, "--advertised-url=" + url, "--data-directory=" + dataDirectory));
    command.add("--members=" + config.get("members") + "," + url);
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    directory.resolve("logs/store-added.log").toFile()))
            .start();
    try {
      Polling.waitUntil(
          url + " is a member",
          START_TIMEOUT,
          () -> runCommand("store-members", neighbor, "--add", url).passed());
      Thread.sleep(duration);
      changeMembers("store-members", neighbor, "--remove", url);
    } finally {
      process.destroyForcibly().waitFor();
    }
    MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    return url;
  }

  private void changeMembers(String command, String configName, String option, String member) {
    Audit result = runCommand(command, configName, option, member);
    checkState(result.passed(), "%s %s %s failed: %s", command, option, member, result.detail());
  }

  private Audit runCommand(String command, String configName, String option, String member) {
    return Commands.auditCommand(command, "--config", getConfigFile(configName), option, member);
  }

  private String getConfigFile(String name) {
    return directory.resolve("config").resolve(name + ".properties").toString();
  }
}
