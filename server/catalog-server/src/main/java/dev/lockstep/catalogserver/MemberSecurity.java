package dev.lockstep.catalogserver;

import dev.lockstep.common.TlsFiles;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.common.QuorumX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthServer;
import org.jspecify.annotations.Nullable;

/**
 * Mutual SASL authentication and optional TLS between members. The guard's port uses the same
 * handshake as ZooKeeper's quorum and election ports.
 */
final class MemberSecurity implements AutoCloseable {
  private static final String USER = "member";

  /** ZooKeeper reads credentials only from the JVM's JAAS configuration. */
  private static final Map<String, AppConfigurationEntry[]> LOGIN_CONTEXTS =
      new ConcurrentHashMap<>();

  static {
    Configuration.setConfiguration(
        new Configuration() {
          @Override
          public AppConfigurationEntry @Nullable [] getAppConfigurationEntry(String name) {
            return LOGIN_CONTEXTS.get(name);
          }
        });
  }

  private final String loginContext = "catalog-" + UUID.randomUUID();
  private final QuorumAuthServer authServer;
  private final QuorumAuthLearner authClient;
  private final @Nullable QuorumX509Util tlsSockets;

  MemberSecurity(CatalogServerConfig config) throws IOException {
    Map<String, String> options =
        Map.of("username", USER, "password", config.secret(), "user_" + USER, config.secret());
    LOGIN_CONTEXTS.put(
        loginContext,
        new AppConfigurationEntry[] {
          new AppConfigurationEntry(
              DigestLoginModule.class.getName(), LoginModuleControlFlag.REQUIRED, options)
        });
    authServer = new SaslQuorumAuthServer(true, loginContext, Set.of());
    authClient =
        new SaslQuorumAuthLearner(
            true, QuorumAuth.QUORUM_KERBEROS_SERVICE_PRINCIPAL_DEFAULT_VALUE, loginContext);
    if (config.tls() != null) {
      configureTls(config.tls(), config.dataDirectory().resolve("tls-identity.pem"));
    }
    tlsSockets = config.tls() == null ? null : new QuorumX509Util();
  }

  String getLoginContext() {
    return loginContext;
  }

  ServerSocket createServerSocket() throws IOException {
    try {
      return tlsSockets == null ? new ServerSocket() : tlsSockets.createSSLServerSocket();
    } catch (X509Exception e) {
      throw new IOException("cannot load the TLS certificate or private key", e);
    }
  }

  Socket createSocket() throws IOException {
    try {
      return tlsSockets == null ? new Socket() : tlsSockets.createSSLSocket();
    } catch (X509Exception e) {
      throw new IOException("cannot load the TLS certificate or private key", e);
    }
  }

  void authenticateAccepted(Socket socket, DataInputStream input) throws IOException {
    authServer.authenticate(socket, input);
  }

  void authenticateConnected(Socket socket, String host) throws IOException {
    authClient.authenticate(socket, host);
  }

  @Override
  public void close() {
    LOGIN_CONTEXTS.remove(loginContext);
    if (tlsSockets != null) {
      tlsSockets.close();
    }
  }

  /** ZooKeeper takes the key and its certificates from one file, named in system properties. */
  private static void configureTls(TlsFiles tls, Path identityFile) throws IOException {
    Files.deleteIfExists(identityFile);
    Files.createFile(
        identityFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(
        identityFile,
        List.of(Files.readString(tls.privateKey()), Files.readString(tls.certificate())));
    for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
      System.setProperty(prefix + "keyStore.location", identityFile.toString());
      System.setProperty(prefix + "keyStore.type", "PEM");
      System.setProperty(prefix + "trustStore.location", tls.trustedCertificate().toString());
      System.setProperty(prefix + "trustStore.type", "PEM");
      // The secret authenticates the connecting side.
      System.setProperty(prefix + "clientAuth", "none");
    }
  }
}
