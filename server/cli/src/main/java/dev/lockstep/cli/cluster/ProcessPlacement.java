package dev.lockstep.cli.cluster;

import java.util.List;

/** Where on this machine each process of a local cluster runs. */
@FunctionalInterface
public interface ProcessPlacement {
  ProcessPlacement LOOPBACK = _ -> "127.0.0.1";

  /** Returns the address that the process binds and advertises. */
  String getHost(String processName);

  /** Returns a command that replaces itself with its arguments, such as {@code nsenter}. */
  default List<String> getCommandPrefix(String processName) {
    return List.of();
  }
}
