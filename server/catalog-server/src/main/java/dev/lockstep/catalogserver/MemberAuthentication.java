package dev.lockstep.catalogserver;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthServer;
import org.jspecify.annotations.Nullable;

/**
 * Mutual SASL authentication with the catalog secret. The guard's port uses the same handshake as
 * ZooKeeper's quorum and election ports.
 */
final class MemberAuthentication implements AutoCloseable {
  private static final String USER = "member";

  /** ZooKeeper reads credentials only from the JVM's JAAS configuration. */
  private static final Map<String, AppConfigurationEntry[]> LOGIN_CONTEXTS =
      new ConcurrentHashMap<>();

  static {
    // FIPS mode forbids the SASL digest mechanism.
    System.setProperty(X509Util.FIPS_MODE_PROPERTY, "false");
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

  MemberAuthentication(String secret) throws IOException {
    Map<String, String> options =
        Map.of("username", USER, "password", secret, "user_" + USER, secret);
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
  }

  String getLoginContext() {
    return loginContext;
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
  }
}
