package dev.lockstep.postgres;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.session.CatalogCache;
import dev.lockstep.postgres.session.Session;
import dev.lockstep.postgres.wire.ConnectionFailure;
import dev.lockstep.postgres.wire.Errors;
import dev.lockstep.postgres.wire.InputShutdown;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.service.TcpKeepalive;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one socket through TLS negotiation, startup and authentication, then runs its session. */
final class ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(60);

  /** How long the session of a revoked token may take to send its last response. */
  private static final Duration REVOKED_CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_ENCRYPTION_REQUEST = 80877104;

  private final Socket socket;
  private final @Nullable SSLContext tls;
  private final NodeServices services;
  private final Dialect dialect;
  private final CatalogCache catalogCache;
  private final SessionRegistry sessions;
  private final RandomGenerator random;
  private final CompletableFuture<Boolean> startup = new CompletableFuture<>();
  private final InputShutdown inputShutdown = new InputShutdown(this::shutDownInput);

  /** The socket itself, or the TLS layer over it. */
  private Socket transport;

  private volatile @Nullable Principal sessionPrincipal;
  private volatile @Nullable PostgresException revocationError;

  ClientConnection(
      Socket socket,
      @Nullable SSLContext tls,
      NodeServices services,
      Dialect dialect,
      CatalogCache catalogCache,
      SessionRegistry sessions,
      RandomGenerator random) {
    this.socket = socket;
    this.transport = socket;
    this.tls = tls;
    this.services = services;
    this.dialect = dialect;
    this.catalogCache = catalogCache;
    this.sessions = sessions;
    this.random = random;
  }

  /** Serves the client until either side ends the connection. */
  void serveClient() {
    var _ =
        startup
            .orTimeout(STARTUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(
                _ -> {
                  closeSocket();
                  return false;
                });
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      for (var option : TcpKeepalive.OPTIONS.entrySet()) {
        socket.setOption(option.getKey(), option.getValue());
      }
      try {
        handleStartup();
      } catch (ConnectionFailure e) {
        sendFatalError(
            Optional.ofNullable(revocationError).or(e::findFatalError).orElseThrow(() -> e));
      } catch (RuntimeException e) {
        sendFatalError(Errors.translate(e));
      }
      transport.close();
    } catch (IOException | ConnectionFailure e) {
      LOG.debug("a PostgreSQL connection ended: {}", e.toString());
    } finally {
      startup.complete(true);
      closeSocket();
    }
  }

  private void sendFatalError(PostgresException error) throws IOException {
    new MessageWriter(transport.getOutputStream()).sendFatalError(error);
  }

  private void handleStartup() throws IOException {
    Set<Integer> encryptionRequests = new HashSet<>();
    while (true) {
      // Unbuffered: plaintext that follows an SSLRequest must not count as encrypted.
      Message packet = new MessageReader(transport.getInputStream()).readStartupPacket();
      int code = packet.readInt();
      if (code == CANCEL_REQUEST) {
        sessions
            .findSession(new SessionRegistry.CancelKey(packet.readInt(), packet.readInt()))
            .ifPresent(Session::cancelStatement);
        return;
      }
      if ((code != SSL_REQUEST && code != GSS_ENCRYPTION_REQUEST)
          || !encryptionRequests.add(code)) {
        runSession(StartupRequest.parse(code, packet));
        return;
      }
      if (code == SSL_REQUEST && tls != null) {
        transport.getOutputStream().write('S');
        transport = tls.getSocketFactory().createSocket(socket, null, /* autoClose= */ true);
      } else {
        transport.getOutputStream().write('N');
      }
    }
  }

  private void runSession(StartupRequest request) throws IOException {
    if (tls != null && !(transport instanceof SSLSocket)) {
      throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.createError(
          "this node requires TLS; connect with sslmode=verify-full");
    }
    ClientInput input = new ClientInput(transport, inputShutdown);
    MessageReader reader =
        new MessageReader(input, input::isOpen, services.admission().getMemoryBudget());
    MessageWriter writer =
        new MessageWriter(transport.getOutputStream(), services.admission().getMemoryBudget());
    request.negotiateVersion(writer);
    Principal principal =
        request.hasJwt()
            ? PasswordExchange.authenticateClient(transport, reader, writer, services.tokens())
            : new ScramExchange(reader, writer, random).authenticate(services.tokens());
    writer.flush();
    startup.complete(true);
    SessionRegistry.CancelKey key = sessions.generateKey();
    try (Session session =
        new Session(
            services,
            dialect,
            catalogCache,
            principal,
            key.processId(),
            request.settings(),
            reader,
            writer,
            inputShutdown,
            input::setReadTimeout)) {
      sessions.addSession(key, session, principal);
      sessionPrincipal = principal;
      try {
        writer.startMessage('K').putInt(key.processId()).putInt(key.secret()).finishMessage();
        session.serveMessages();
      } finally {
        sessions.removeSession(key, principal);
      }
    }
  }

  /** Makes the session end after its running statement, which can still send its response. */
  void stopReading() {
    inputShutdown.requestShutdown();
  }

  /** Ends the session if its token was revoked or has expired, and returns whether it was. */
  boolean endIfRevoked() {
    Principal principal = sessionPrincipal;
    if (principal != null && revocationError == null) {
      try {
        services.tokens().checkNotRevoked(principal);
      } catch (LockstepException e) {
        // While a token cannot be confirmed, its session can neither run nor renew anything.
        if (e.getCode() == ErrorCode.UNAUTHENTICATED) {
          revocationError = Errors.translate(e);
          stopReading();
          CompletableFuture.delayedExecutor(
                  REVOKED_CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS, Futures.VIRTUAL_THREADS)
              .execute(this::closeSocket);
        }
      }
    }
    return revocationError != null;
  }

  private void shutDownInput() {
    try {
      socket.shutdownInput();
    } catch (IOException e) {
      closeSocket();
    }
  }

  void closeSocket() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("closing a PostgreSQL connection failed: {}", e.toString());
    }
  }
}
