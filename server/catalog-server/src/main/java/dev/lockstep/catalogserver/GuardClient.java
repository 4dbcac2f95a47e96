package dev.lockstep.catalogserver;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.catalogserver.MemberStatus.Unreachable;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.Zones;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * Sends requests to the guards of members. The caller keeps ownership of {@code authentication}.
 */
record GuardClient(SocketSource sockets, MemberAuthentication authentication) {
  /** Creates unconnected sockets. */
  interface SocketSource {
    Socket createSocket() throws IOException;
  }

  /** The input of a response, and the option {@code members} of the guard that sends it. */
  record Response(DataInputStream input, List<MemberAddress> configuredMembers) {}

  /** Returns the sockets of a process that is no member. */
  static SocketSource createSocketSource(ZooKeeperCatalogConfig config) {
    if (config.tls() == null) {
      return Socket::new;
    }
    SocketFactory factory =
        PemFiles.createClientSslContext(config.tls().trustedCertificate()).getSocketFactory();
    return () -> {
      SSLSocket socket = (SSLSocket) factory.createSocket();
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      return socket;
    };
  }

  MemberReport fetchReport(MemberAddress member, Ensemble ownEnsemble) {
    try (Socket socket = sockets.createSocket()) {
      Response response = sendRequest(socket, member, GuardProtocol.GET_STATUS);
      return GuardProtocol.readReport(response.input, response.configuredMembers);
    } catch (IOException e) {
      return new MemberReport(
          new Unreachable("address=%s cause=%s".formatted(member, e)),
          ownEnsemble,
          /* isLeader= */ false,
          Zones.NONE);
    }
  }

  void downloadHistory(MemberAddress member, HistoryFiles target) throws IOException {
    try (Socket socket = sockets.createSocket()) {
      target.extractArchive(sendRequest(socket, member, GuardProtocol.GET_HISTORY).input);
    }
  }

  /** Adds or claims the note of {@code sender} on {@code member}. Returns false after a failure. */
  boolean exchangeNote(MemberAddress member, int request, MemberAddress sender, String disk) {
    try (Socket socket = sockets.createSocket()) {
      DataInputStream input = sendRequest(socket, member, request).input;
      socket.setSoTimeout((int) GuardProtocol.HANDSHAKE_TIMEOUT.toMillis());
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeUTF(sender.toString());
      output.writeUTF(disk);
      return input.readBoolean();
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the reason for a refusal, or an empty string. */
  String requestChange(MemberAddress leader, boolean isAddition, MemberAddress member)
      throws IOException {
    try (Socket socket = sockets.createSocket()) {
      DataInputStream input = sendRequest(socket, leader, GuardProtocol.CHANGE_MEMBERS).input;
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeBoolean(isAddition);
      output.writeUTF(member.toString());
      return input.readUTF();
    }
  }

  /** Connects {@code socket}, and checks which member answers. */
  Response sendRequest(Socket socket, MemberAddress member, int request) throws IOException {
    int handshakeTimeoutMillis = (int) GuardProtocol.HANDSHAKE_TIMEOUT.toMillis();
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(handshakeTimeoutMillis);
    socket.connect(
        new InetSocketAddress(member.host(), member.getGuardPort()), handshakeTimeoutMillis);
    authentication.authenticateConnected(socket, member.host());
    DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    List<MemberAddress> configuredMembers = GuardProtocol.parseGreeting(input.readUTF(), member);
    socket.setSoTimeout((int) GuardProtocol.READ_TIMEOUT.toMillis());
    socket.getOutputStream().write(request);
    return new Response(input, configuredMembers);
  }
}
