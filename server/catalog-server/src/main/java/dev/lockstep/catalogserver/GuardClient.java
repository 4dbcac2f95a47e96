package dev.lockstep.catalogserver;

import dev.lockstep.catalogserver.MemberStatus.Unreachable;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;

/** Sends requests to the guards of other members. */
record GuardClient(List<MemberAddress> members, MemberSecurity security) {
  MemberStatus fetchStatus(int memberIndex) {
    try (Socket socket = security.createSocket()) {
      return GuardProtocol.readStatus(
          sendRequest(
              socket,
              security.getAuthentication(),
              members,
              memberIndex,
              GuardProtocol.GET_STATUS));
    } catch (IOException e) {
      return new Unreachable("address=%s cause=%s".formatted(members.get(memberIndex), e));
    }
  }

  void downloadHistory(int memberIndex, HistoryFiles target) throws IOException {
    try (Socket socket = security.createSocket()) {
      target.extractArchive(
          sendRequest(
              socket,
              security.getAuthentication(),
              members,
              memberIndex,
              GuardProtocol.GET_HISTORY));
    }
  }

  /**
   * Connects {@code socket}, checks which member answers, and returns the input of the response.
   */
  static DataInputStream sendRequest(
      Socket socket,
      MemberAuthentication authentication,
      List<MemberAddress> members,
      int memberIndex,
      int request)
      throws IOException {
    MemberAddress member = members.get(memberIndex);
    int handshakeTimeoutMillis = (int) GuardProtocol.HANDSHAKE_TIMEOUT.toMillis();
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(handshakeTimeoutMillis);
    socket.connect(
        new InetSocketAddress(member.host(), member.getGuardPort()), handshakeTimeoutMillis);
    authentication.authenticateConnected(socket, member.host());
    DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    String greeting = input.readUTF();
    String expectedGreeting = GuardProtocol.createGreeting(members, memberIndex);
    if (!greeting.equals(expectedGreeting)) {
      throw new IOException(
          "the member is configured with '%s', expected '%s'"
              .formatted(greeting, expectedGreeting));
    }
    socket.setSoTimeout((int) GuardProtocol.READ_TIMEOUT.toMillis());
    socket.getOutputStream().write(request);
    return input;
  }
}
