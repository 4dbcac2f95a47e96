package dev.lockstep.catalogserver;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A node's pipelined connection to one witness. One caller at a time writes the queued requests of
 * all callers, so none waits for a lock, and one thread reads the responses. Thread-safe.
 */
final class WitnessConnection {
  /** Fits the socket's send buffer, so that a frozen witness never blocks a write. */
  private static final int MAX_BYTES_IN_FLIGHT = 64 << 10;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record PendingRequest(byte[] payload, CompletableFuture<byte[]> response) {}

  private final Socket socket;
  private final DataInputStream input;
  private final OutputStream output;
  private final IOException backlogFailure;
  private final Semaphore availableBytes = new Semaphore(MAX_BYTES_IN_FLIGHT);
  private final AtomicBoolean isWriting = new AtomicBoolean();
  private final Queue<PendingRequest> unsentRequests = new ConcurrentLinkedQueue<>();
  private final Queue<PendingRequest> pendingRequests = new ConcurrentLinkedQueue<>();

  /** The caller keeps ownership of {@code socket}, whose handshake is complete. */
  WitnessConnection(Socket socket, DataInputStream input) throws IOException {
    this.socket = socket;
    this.input = input;
    this.output = socket.getOutputStream();
    this.backlogFailure =
        new IOException("too many bytes in flight to witness=" + socket.getRemoteSocketAddress());
    socket.setSendBufferSize(4 * MAX_BYTES_IN_FLIGHT);
    socket.setSoTimeout((int) WitnessFrames.KEEP_ALIVE_INTERVAL.toMillis());
  }

  CompletableFuture<byte[]> sendRequest(byte[] request) {
    int frameBytes = Integer.BYTES + request.length;
    if (request.length > WitnessFrames.MAX_PAYLOAD_BYTES
        || !availableBytes.tryAcquire(frameBytes)) {
      return CompletableFuture.failedFuture(backlogFailure);
    }
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    unsentRequests.add(new PendingRequest(request, response));
    while (!unsentRequests.isEmpty() && isWriting.compareAndSet(false, true)) {
      try {
        PendingRequest next = unsentRequests.poll();
        if (next != null) {
          writeRequest(next);
        }
      } finally {
        isWriting.set(false);
      }
    }
    return response;
  }

  /** Delivers responses until the connection fails. */
  void receiveResponses() throws IOException {
    try {
      while (true) {
        if (!waitForInput()) {
          var _ = sendRequest(WitnessFrames.EMPTY);
        }
        byte[] response = WitnessFrames.readFrame(input);
        PendingRequest request = pendingRequests.remove();
        availableBytes.release(Integer.BYTES + request.payload().length);
        request.response().complete(response);
      }
    } catch (IOException e) {
      pendingRequests.forEach(request -> request.response().completeExceptionally(e));
      throw e;
    }
  }

  private void writeRequest(PendingRequest request) {
    pendingRequests.add(request);
    try {
      writeOrClose(request.payload());
    } catch (IOException e) {
      request.response().completeExceptionally(e);
    }
  }

  private void writeOrClose(byte[] payload) throws IOException {
    try {
      WitnessFrames.writeFrame(output, payload);
    } catch (IOException e) {
      // Responses are matched by order, so no request may follow one that was not sent.
      socket.close();
      throw e;
    }
  }

  /** Returns false if nothing arrives within the keep-alive interval. Consumes no input. */
  private boolean waitForInput() throws IOException {
    try {
      input.mark(1);
      var _ = input.readByte();
      input.reset();
      return true;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }
}
