package dev.lockstep.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.lockstep.storage.S3Credentials;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}: the administrator's token and the processes.
 *
 * @param storeCredentials for placing files to import in the local store; null if there is none
 */
public record ClusterFile(
    String token, @Nullable S3Credentials storeCredentials, List<ProcessInfo> processes) {
  static final String FILE_NAME = "cluster.json";

  /** One process. {@code pid} is that of its last start, even if it has since exited. */
  public record ProcessInfo(
      String name,
      Role role,
      long pid,
      @Nullable URI url,
      @Nullable Integer pgPort,
      String dataDirectory) {}

  public ClusterFile {
    processes = List.copyOf(processes);
  }

  public static ClusterFile read(Path clusterDirectory) {
    return PrivateFiles.readJson(clusterDirectory.resolve(FILE_NAME), ClusterFile.class);
  }

  @JsonIgnore
  public List<URI> getNodeUrls() {
    return getUrls(Role.NODE);
  }

  public List<URI> getUrls(Role role) {
    return getProcesses(role).stream()
        .flatMap(process -> Optional.ofNullable(process.url()).stream())
        .toList();
  }

  public List<ProcessInfo> getProcesses(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "ClusterFile" + processes;
  }
}
