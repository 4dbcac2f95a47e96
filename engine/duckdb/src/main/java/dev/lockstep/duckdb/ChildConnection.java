package dev.lockstep.duckdb;

import dev.lockstep.duckdb.process.ChildProcess;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import dev.lockstep.duckdb.protocol.MessageChannel;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/** A socket to a process, which has one DuckDB connection for it. */
record ChildConnection(
    ChildProcess process, InstanceSettings settings, MessageChannel channel, long id) {
  static ChildConnection open(ChildProcess process, InstanceSettings settings, Execution execution)
      throws IOException {
    execution.await(process.getReadiness());
    MessageChannel channel = process.openChannel(settings);
    AtomicBoolean opened = new AtomicBoolean();
    execution.register(
        () -> {
          if (!opened.getAndSet(true)) {
            channel.close();
          }
        });
    channel.sendMessage(settings.toMessage());
    long id = channel.receiveMessage().readLong();
    if (opened.getAndSet(true)) {
      execution.checkActive();
    }
    return new ChildConnection(process, settings, channel, id);
  }
}
