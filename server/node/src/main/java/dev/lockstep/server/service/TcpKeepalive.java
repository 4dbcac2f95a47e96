package dev.lockstep.server.service;

import java.net.SocketOption;
import java.util.Map;
import jdk.net.ExtendedSocketOptions;

/** Detects within 10 s that a client's host is dead, so that its intents are resolved in time. */
public final class TcpKeepalive {
  /** The options for an accepted socket that has {@code SO_KEEPALIVE}. Times are in seconds. */
  public static final Map<SocketOption<Integer>, Integer> OPTIONS =
      Map.of(
          ExtendedSocketOptions.TCP_KEEPIDLE, 4,
          ExtendedSocketOptions.TCP_KEEPINTERVAL, 1,
          ExtendedSocketOptions.TCP_KEEPCOUNT, 6);

  private TcpKeepalive() {}
}
