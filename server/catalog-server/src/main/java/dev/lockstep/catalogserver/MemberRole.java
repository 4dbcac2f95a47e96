package dev.lockstep.catalogserver;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** What a catalog member is doing, as seen from outside its process. */
public enum MemberRole {
  LEADER,
  FOLLOWER,
  /** Stopped, frozen, in its start-up guard, in an election, or still synchronizing. */
  UNAVAILABLE;

  private static final int PROBE_TIMEOUT_MILLIS = 2000;

  /** Asks a member without TLS, with ZooKeeper's {@code srvr} command. */
  public static MemberRole probeRole(MemberAddress member) {
    try {
      String response = fetchStatus(member);
      if (response.contains("Mode: leader")) {
        return LEADER;
      }
      return response.contains("Mode: follower") ? FOLLOWER : UNAVAILABLE;
    } catch (IOException e) {
      return UNAVAILABLE;
    }
  }

  /** Returns the text of ZooKeeper's {@code srvr} command. */
  public static String fetchStatus(MemberAddress member) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(member.host(), member.clientPort()), PROBE_TIMEOUT_MILLIS);
      socket.setSoTimeout(PROBE_TIMEOUT_MILLIS);
      socket.getOutputStream().write("srvr".getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
