package dev.lockstep.cli.role;

import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifetime of a process that runs one server. */
final class ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);

  private ServerProcess() {}

  /** Blocks until the process receives SIGTERM or SIGINT and {@code server} has closed. */
  static void runUntilShutdown(AutoCloseable server) throws InterruptedException {
    closeOnShutdown(server).await();
  }

  /** Returns a latch that opens once the JVM has begun to exit and {@code server} has closed. */
  static CountDownLatch closeOnShutdown(AutoCloseable server) {
    CountDownLatch closed = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeServer(server, closed), "shutdown"));
    return closed;
  }

  private static void closeServer(AutoCloseable server, CountDownLatch closed) {
    try {
      server.close();
      LOG.info("stopped");
    } catch (Exception e) {
      LOG.error("shutdown failed", e);
    } finally {
      closed.countDown();
    }
  }
}
