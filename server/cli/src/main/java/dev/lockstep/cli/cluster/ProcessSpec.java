package dev.lockstep.cli.cluster;

import com.google.common.collect.ImmutableList;
import dev.lockstep.catalogserver.MemberAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The name, ports and files of one process. Clients connect to {@code port}. */
record ProcessSpec(
    Path clusterDirectory,
    Role role,
    int index,
    int port,
    ProcessPlacement placement,
    boolean usesTls) {
  private static final int PORTS_PER_PROCESS = 4;
  private static final int STORE_PORT_OFFSET = ClusterOptions.MAX_NODE_COUNT * PORTS_PER_PROCESS;
  private static final int CATALOG_PORT_OFFSET = STORE_PORT_OFFSET + ClusterOptions.MAX_STORE_COUNT;

  /** Describes a process of a local cluster on loopback. */
  ProcessSpec(Path clusterDirectory, Role role, int index, int basePort) {
    this(
        clusterDirectory,
        role,
        index,
        getLocalPort(role, index, basePort),
        ProcessPlacement.LOOPBACK,
        /* usesTls= */ false);
  }

  static List<ProcessSpec> listProcesses(
      Path clusterDirectory, ClusterOptions options, ProcessPlacement placement) {
    ImmutableList.Builder<ProcessSpec> processes = ImmutableList.builder();
    for (Role role : Role.values()) {
      int processCount =
          switch (role) {
            case NODE -> options.nodeCount();
            case CATALOG -> options.catalogCount();
            case STORE -> options.storeCount();
          };
      for (int index = 0; index < processCount; index++) {
        processes.add(
            new ProcessSpec(
                clusterDirectory,
                role,
                index,
                getLocalPort(role, index, options.basePort()),
                placement,
                /* usesTls= */ false));
      }
    }
    return processes.build();
  }

  String getName() {
    return role.getCommandName() + "-" + index;
  }

  String getHost() {
    return placement.getHost(getName());
  }

  private static int getLocalPort(Role role, int index, int basePort) {
    return basePort
        + switch (role) {
          case NODE -> index * PORTS_PER_PROCESS;
          case CATALOG -> CATALOG_PORT_OFFSET + index * PORTS_PER_PROCESS;
          case STORE -> STORE_PORT_OFFSET + index;
        };
  }

  int getPostgresPort() {
    return port + 1;
  }

  int getRpcPort() {
    return port + 2;
  }

  List<Integer> getAllPorts() {
    return switch (role) {
      case NODE -> List.of(port, getPostgresPort(), getRpcPort());
      case CATALOG -> IntStream.range(port, port + MemberAddress.PORT_COUNT).boxed().toList();
      case STORE -> List.of(port);
    };
  }

  URI getUrl() {
    return URI.create((usesTls ? "https://" : "http://") + getHost() + ":" + port);
  }

  MemberAddress getMemberAddress() {
    return new MemberAddress(getHost(), port);
  }

  Path getDataDirectory() {
    return clusterDirectory.resolve("data").resolve(getName());
  }

  Path getConfigFile() {
    return clusterDirectory.resolve("config").resolve(getName() + ".properties");
  }

  Path getLogFile() {
    return clusterDirectory.resolve("logs").resolve(getName() + ".log");
  }

  ClusterFile.ProcessInfo createInfo(long pid) {
    return new ClusterFile.ProcessInfo(
        getName(),
        role,
        pid,
        role == Role.CATALOG ? null : getUrl(),
        role == Role.NODE ? getPostgresPort() : null,
        getDataDirectory().toString());
  }
}
