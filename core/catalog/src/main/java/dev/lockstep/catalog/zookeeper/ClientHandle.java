package dev.lockstep.catalog.zookeeper;

import com.google.common.net.HostAndPort;
import dev.lockstep.common.TlsFiles;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.InetSocketAddress;
import java.util.List;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.common.ZKConfig;

/** A ZooKeeper client for one server, which can disconnect without ending its session. */
@SuppressWarnings("try") // The inherited close() throws InterruptedException.
final class ClientHandle extends ZooKeeper {
  /** Bounds one directory listing: about 200,000 names. */
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  /** ZooKeeper has no setter for the next xid. */
  private static final VarHandle NEXT_XID = findXidField();

  private ClientHandle(
      InetSocketAddress server,
      SessionCredentials session,
      ZooKeeperCatalogConfig config,
      Watcher stateWatcher)
      throws IOException {
    super(
        HostAndPort.fromParts(server.getHostString(), server.getPort()).toString(),
        Math.toIntExact(config.sessionTimeout().toMillis()),
        stateWatcher,
        session.id(),
        session.password().toByteArray(),
        false,
        new StaticHostProvider(List.of(server)),
        createClientConfig(config));
  }

  static ClientHandle open(
      InetSocketAddress server,
      SessionCredentials session,
      ZooKeeperCatalogConfig config,
      Watcher stateWatcher)
      throws IOException {
    ClientHandle handle = new ClientHandle(server, session, config, stateWatcher);
    NEXT_XID.setVolatile(handle.cnxn, session.firstXid());
    if (config.secret() != null) {
      handle.addAuthInfo(DigestAccess.SCHEME, DigestAccess.createCredentials(config.secret()));
    }
    return handle;
  }

  void disconnect() {
    cnxn.disconnect();
  }

  /** Returns an xid that no request has used so far. */
  int allocateXid() {
    return cnxn.getXid();
  }

  private static VarHandle findXidField() {
    try {
      return MethodHandles.privateLookupIn(ClientCnxn.class, MethodHandles.lookup())
          .findVarHandle(ClientCnxn.class, "xid", int.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of ZooKeeper has no field ClientCnxn.xid", e);
    }
  }

  private static ZKClientConfig createClientConfig(ZooKeeperCatalogConfig config) {
    TlsFiles tls = config.tls();
    ZKClientConfig clientConfig =
        tls == null ? new ZKClientConfig() : SslContextSupplier.createClientConfig(tls);
    clientConfig.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    clientConfig.setProperty(ZKConfig.JUTE_MAXBUFFER, Integer.toString(MAX_RESPONSE_BYTES));
    // Applies to synchronous calls, of which close() is the only one in use.
    clientConfig.setProperty(
        ZKClientConfig.ZOOKEEPER_REQUEST_TIMEOUT,
        Long.toString(Connection.RESPONSE_TIMEOUT.toMillis()));
    if (tls != null) {
      clientConfig.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      // Selects the JDK's check of host names, whatever the process has set for SASL.
      clientConfig.setProperty(X509Util.FIPS_MODE_PROPERTY, "true");
      clientConfig.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    }
    return clientConfig;
  }
}
