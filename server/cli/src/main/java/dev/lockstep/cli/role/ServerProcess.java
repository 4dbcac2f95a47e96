package dev.lockstep.cli.role;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifetime of a process that runs one server. */
final class ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);

  private ServerProcess() {}

  /** Closes {@code server} when the JVM exits, as on SIGTERM or SIGINT. */
  static void closeOnShutdown(AutoCloseable server) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeServer(server), "shutdown"));
  }

  private static void closeServer(AutoCloseable server) {
    try {
      server.close();
      LOG.info("stopped");
    } catch (Exception e) {
      LOG.error("shutdown failed", e);
    }
  }
}
