package dev.lockstep.catalogserver;

import dev.lockstep.catalogserver.MemberStatus.InQuorum;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the guards of other members this member's status and history, for as long as it runs. It
 * also authenticates the connections to the witness, the probes and changes of the members.
 */
final class GuardServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GuardServer.class);
  private static final int MAX_CONNECTIONS = 64;

  /** All nodes connect at once when a member returns. */
  private static final int ACCEPT_BACKLOG = 2048;

  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);
  private final String greeting;
  private final MemberSecurity security;
  private final DataDirectory dataDirectory;
  private final CatalogServerConfig config;
  private final EmbeddedPeer peer;
  private final WitnessServer witnessServer;
  private final MemberProbes probes;
  private final MemberChanges changes;
  private final ShutdownNotes notes;
  private final ServerSocket serverSocket;
  private final Thread acceptor =
      Thread.ofVirtual().name("catalog-guard-acceptor").unstarted(this::acceptConnections);

  /** Binds the port, which also proves that no earlier process of this member is still running. */
  GuardServer(
      CatalogServerConfig config,
      MemberSecurity security,
      DataDirectory dataDirectory,
      EmbeddedPeer peer,
      WitnessServer witnessServer,
      MemberProbes probes,
      MemberChanges changes)
      throws IOException {
    this.greeting = GuardProtocol.createGreeting(config.members(), config.memberIndex());
    this.security = security;
    this.dataDirectory = dataDirectory;
    this.config = config;
    this.peer = peer;
    this.probes = probes;
    this.changes = changes;
    this.notes = new ShutdownNotes(peer);
    this.witnessServer = witnessServer;
    this.serverSocket = security.createServerSocket();
    InetSocketAddress address =
        new InetSocketAddress(config.listenHost(), config.getOwnAddress().getGuardPort());
    try {
      serverSocket.setReuseAddress(true);
      serverSocket.bind(address, ACCEPT_BACKLOG);
    } catch (IOException e) {
      serverSocket.close();
      throw new IOException("cannot listen on %s: %s".formatted(address, e.getMessage()), e);
    }
  }

  void start() {
    acceptor.start();
  }

  /** Waits for open requests, so that none reads the data directory afterwards. */
  @Override
  public void close() throws IOException {
    serverSocket.close();
    connectionPermits.acquireUninterruptibly(MAX_CONNECTIONS);
    connectionPermits.release(MAX_CONNECTIONS);
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      connectionPermits.acquireUninterruptibly();
      try {
        Socket socket = serverSocket.accept();
        Thread.startVirtualThread(() -> serveConnection(socket));
      } catch (IOException e) {
        connectionPermits.release();
        LOG.debug("guard accept failed", e);
      }
    }
  }

  private void serveConnection(Socket socket) {
    boolean isAdopted = false;
    OptionalLong generation = notes.findGeneration();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) GuardProtocol.HANDSHAKE_TIMEOUT.toMillis());
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      security.getAuthentication().authenticateAccepted(socket, input);
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      output.writeUTF(greeting);
      output.flush();
      int request = input.readUnsignedByte();
      switch (request) {
        case GuardProtocol.GET_STATUS -> {
          notes.recordStatusRequest();
          GuardProtocol.writeReport(readReport(), output);
          output.flush();
        }
        case GuardProtocol.GET_HISTORY -> dataDirectory.writeArchive(output);
        case GuardProtocol.OPEN_WITNESS -> {
          witnessServer.adoptConnection(socket, input);
          isAdopted = true;
        }
        case GuardProtocol.OPEN_PROBE -> {
          probes.adoptConnection(socket, input);
          isAdopted = true;
        }
        case GuardProtocol.CHANGE_MEMBERS -> {
          output.writeUTF(
              changes.tryChange(input.readBoolean(), MemberAddress.parse(input.readUTF())));
          output.flush();
        }
        case GuardProtocol.ADD_NOTE, GuardProtocol.CLAIM_NOTE -> {
          MemberAddress member = MemberAddress.parse(input.readUTF());
          output.writeBoolean(
              request == GuardProtocol.ADD_NOTE
                  ? notes.addNote(member, input.readUTF(), generation)
                  : notes.claimNote(member, input.readUTF()));
          output.flush();
        }
        default -> throw new IOException("unknown guard request=" + request);
      }
    } catch (IOException e) {
      LOG.warn("guard request failed: peer={} cause={}", socket.getInetAddress(), e.toString());
    } finally {
      if (!isAdopted) {
        closeSocket(socket);
      }
      connectionPermits.release();
    }
  }

  private static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("cannot close a guard connection", e);
    }
  }

  private MemberReport readReport() throws IOException {
    if (!peer.isInQuorum()) {
      MemberReport report = dataDirectory.readReport(config);
      // A server that joined a quorum during the read may have changed the files.
      if (!peer.isInQuorum()) {
        return report;
      }
    }
    return new MemberReport(new InQuorum(), peer.getEnsemble(), peer.isLeader(), config.zone());
  }
}
