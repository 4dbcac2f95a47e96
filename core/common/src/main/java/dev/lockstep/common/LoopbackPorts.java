package dev.lockstep.common;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;

/** Finds unused loopback ports for processes that must know each other's addresses in advance. */
public final class LoopbackPorts {
  private static final int MIN_PORT = 10_000;

  /** Linux assigns the local ports of outgoing connections from here up. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MAX_ATTEMPTS = 100;

  /**
   * A TCP port looks free until its server has started, and while it restarts. A UDP socket with
   * the same port number tells all processes that it has been chosen.
   */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private LoopbackPorts() {}

  /**
   * Returns a base port such that {@code basePort + offset} is free for all {@code offsets}. Until
   * this process exits, no other call in any process chooses these ports.
   */
  public static int findBasePort(List<Integer> offsets, RandomGenerator random) {
    int maxOffset = offsets.stream().max(Integer::compare).orElseThrow();
    return random
        .ints(MAX_ATTEMPTS, MIN_PORT, FIRST_EPHEMERAL_PORT - maxOffset)
        // The test binds a port for a moment, which would fail the start of a port's owner.
        .filter(basePort -> offsets.stream().allMatch(offset -> tryReservePort(basePort + offset)))
        .filter(basePort -> offsets.stream().allMatch(offset -> isFree(basePort + offset)))
        .findFirst()
        .orElseThrow(
            () -> new LockstepException(ErrorCode.UNAVAILABLE, "found no free loopback ports"));
  }

  private static boolean tryReservePort(int port) {
    try {
      return RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
