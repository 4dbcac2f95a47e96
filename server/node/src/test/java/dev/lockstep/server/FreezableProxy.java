package dev.lockstep.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;

/** A TCP proxy that can act like a frozen process, whose connections stay open. */
final class FreezableProxy implements AutoCloseable {
  private final ServerSocket listener;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private volatile boolean isFrozen;
  private volatile boolean hasBlockedBytes;

  FreezableProxy(int targetPort) {
    try {
      listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.startVirtualThread(() -> acceptConnections(targetPort));
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void freezeConnections() {
    isFrozen = true;
  }

  boolean hasBlockedBytes() {
    return hasBlockedBytes;
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        Thread.startVirtualThread(() -> relayBytes(caller, callee));
        Thread.startVirtualThread(() -> relayBytes(callee, caller));
      }
    } catch (IOException expected) {
      // The test has closed the proxy.
    }
  }

  private void relayBytes(Socket source, Socket target) {
    byte[] buffer = new byte[8 << 10];
    try (source;
        target) {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (isFrozen) {
          hasBlockedBytes = true;
          closed.join();
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException expected) {
      // One side has closed its socket.
    }
  }

  @Override
  public void close() {
    closed.complete(true);
    try {
      listener.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
