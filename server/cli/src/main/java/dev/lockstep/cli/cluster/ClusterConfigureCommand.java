package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code lockstep cluster configure}. */
@Command(
    name = "configure",
    sortOptions = false,
    description =
        "Write a config file for each process of a cluster on several machines. Running it again"
            + " keeps the secrets, and the options that are not given again, so nodes can be added"
            + " to the host list.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ClusterConfigureCommand extends ClusterSubcommand {
  private static final String SETTINGS_FILE_NAME = "deployment.json";
  private static final String DEFAULT_DATA_ROOT = "/var/lib/lockstep";
  private static final String TLS_OPTION = "tls-certificate";

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      required = true,
      description = "One process on each line: catalog|store|node HOST [OPTION=VALUE ...].")
  private Path hostsFile;

  @Option(
      names = "--data-root",
      paramLabel = "DIR",
      description = "Where each machine keeps its data (default: " + DEFAULT_DATA_ROOT + ").")
  private @Nullable Path requestedDataRoot;

  @Option(
      names = "--node-option",
      paramLabel = "NAME=VALUE",
      description =
          "An option of 'lockstep node' for every node, such as store=s3://BUCKET/PREFIX.")
  private Map<String, String> nodeOptions = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    HostList hosts = HostList.parse(Files.readAllLines(hostsFile));
    ClusterSettings settings = updateSettings(hosts);
    Path dataRoot = requestedDataRoot != null ? requestedDataRoot : readPreviousDataRoot();
    Map<ProcessSpec, HostList.Line> processes = new LinkedHashMap<>();
    for (Role role : Role.values()) {
      List<HostList.Line> lines = hosts.getLines(role);
      for (int index = 0; index < lines.size(); index++) {
        HostList.Line line = lines.get(index);
        boolean usesTls =
            line.options().containsKey(TLS_OPTION)
                || (role == Role.NODE && settings.options().nodeOptions().containsKey(TLS_OPTION));
        processes.put(
            new ProcessSpec(dataRoot, role, index, getPort(line), _ -> line.host(), usesTls), line);
      }
    }
    ProcessConfigs configs = new ProcessConfigs(settings, List.copyOf(processes.keySet()), 0, 0);
    for (Map.Entry<ProcessSpec, HostList.Line> process : processes.entrySet()) {
      HostList.Line line = process.getValue();
      Map<String, String> config = configs.createPortableConfig(process.getKey());
      if (line.role() == Role.NODE) {
        // A name that is independent of the line's position survives edits to the list.
        config.putAll(
            Map.of(
                "name",
                line.host(),
                "advertised-host",
                line.host(),
                "data-directory",
                dataRoot.resolve("node").toString()));
      }
      config.putAll(line.options());
      PrivateFiles.writeProperties(
          directory.resolve(
              "%s.%s.properties".formatted(line.host(), line.role().getCommandName())),
          config);
    }
    PrivateFiles.writeJson(
        directory.resolve(ClusterFile.FILE_NAME),
        new ClusterFile(
            settings.token(),
            settings.findStoreCredentials(),
            processes.keySet().stream().map(process -> process.createInfo(0)).toList()));
    getOutput()
        .printf(
            "Wrote %d config files to %s. On each machine, run: lockstep ROLE --config HOST.ROLE.properties%n",
            processes.size(), directory);
    return ExitCode.OK;
  }

  private ClusterSettings updateSettings(HostList hosts) throws IOException {
    checkArgument(!hosts.getLines(Role.NODE).isEmpty(), "%s lists no node", hostsFile);
    Path file = directory.resolve(SETTINGS_FILE_NAME);
    ClusterSettings previous =
        Files.exists(file) ? PrivateFiles.readJson(file, ClusterSettings.class) : null;
    ClusterOptions options =
        (previous != null ? previous.options() : ClusterOptions.DEFAULTS)
            .withNodeOptions(nodeOptions)
            .withProcessCounts(
                0, hosts.getLines(Role.CATALOG).size(), hosts.getLines(Role.STORE).size());
    ClusterSettings settings =
        previous != null
            ? previous.replaceOptions(options)
            : ClusterSettings.generateSecrets(options, new SecureRandom());
    PrivateFiles.writeJson(file, settings);
    return settings;
  }

  /** Inverts {@link ProcessSpec#getDataDirectory} for a process of the previous run, if any. */
  private Path readPreviousDataRoot() {
    if (!Files.exists(directory.resolve(ClusterFile.FILE_NAME))) {
      return Path.of(DEFAULT_DATA_ROOT);
    }
    return Path.of(ClusterFile.read(directory).processes().getFirst().dataDirectory(), "..", "..")
        .normalize();
  }

  /** Returns the port that other processes and clients must use to reach {@code line}. */
  private static int getPort(HostList.Line line) {
    return switch (line.role()) {
      case NODE -> Integer.parseInt(line.options().getOrDefault("http-port", "7400"));
      case CATALOG -> 2181;
      case STORE -> Integer.parseInt(line.options().getOrDefault("port", "7500"));
    };
  }
}
