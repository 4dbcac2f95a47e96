package dev.lockstep.postgres;

import dev.lockstep.common.Futures;
import dev.lockstep.postgres.wire.ConnectionFailure;
import dev.lockstep.postgres.wire.MessageWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;

/**
 * The output of a session, which another thread can probe. Each write must consist of whole
 * messages. Thread-safe.
 */
final class ClientOutput extends OutputStream {
  private final OutputStream output;
  private final Semaphore permit = new Semaphore(1);

  ClientOutput(OutputStream output) {
    this.output = output;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      permit.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the client has stopped reading");
    }
    try {
      output.write(bytes, offset, length);
      output.flush();
    } finally {
      permit.release();
    }
  }

  /**
   * Reports a constant parameter again, which the protocol allows at any time. If the client has
   * left, its host answers with a reset, and the next probe runs {@code failureListener}. Does not
   * block.
   */
  void startProbe(Runnable failureListener) {
    // A session that is writing notices the failure itself.
    if (permit.tryAcquire()) {
      Futures.VIRTUAL_THREADS.execute(
          () -> {
            try {
              MessageWriter writer = new MessageWriter(output);
              writer.sendParameterStatus("server_encoding", "UTF8");
              writer.flush();
            } catch (ConnectionFailure _) {
              failureListener.run();
            } finally {
              permit.release();
            }
          });
    }
  }
}
