package dev.lockstep.cli.cluster;

import picocli.CommandLine.Command;

/** {@code lockstep cluster}. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, or configure one on several.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterUpCommand.class,
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterEnvCommand.class,
      ClusterDownCommand.class,
      ClusterConfigureCommand.class
    })
public final class ClusterCommand {}
