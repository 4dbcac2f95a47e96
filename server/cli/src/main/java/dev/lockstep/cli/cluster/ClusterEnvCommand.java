package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code lockstep cluster env}. */
@Command(
    name = "env",
    description =
        "Print shell commands that export the first node's address and the token, for curl and"
            + " psql. Use it with eval.")
final class ClusterEnvCommand extends ClusterSubcommand {
  @Override
  public Integer call() {
    ClusterFile cluster = ClusterFile.read(directory);
    List<ProcessInfo> nodes = cluster.getProcesses(Role.NODE);
    checkArgument(!nodes.isEmpty(), "the cluster in %s has no node", directory);
    URI url = requireNonNull(nodes.getFirst().url());
    printExport("LOCKSTEP_URL", url.toString());
    printExport("LOCKSTEP_TOKEN", cluster.token());
    printExport("PGHOST", requireNonNull(url.getHost()));
    printExport("PGPORT", String.valueOf(nodes.getFirst().pgPort()));
    printExport("PGUSER", "lockstep");
    printExport("PGDATABASE", "lockstep");
    printExport("PGPASSWORD", cluster.token());
    return ExitCode.OK;
  }

  private void printExport(String name, String value) {
    getOutput().printf("export %s='%s'%n", name, value.replace("'", "'\\''"));
  }
}
