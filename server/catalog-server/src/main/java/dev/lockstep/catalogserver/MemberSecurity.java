package dev.lockstep.catalogserver;

import dev.lockstep.common.TlsFiles;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.zookeeper.common.QuorumX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.jspecify.annotations.Nullable;

/** The authentication and optional TLS of a member's ports. */
final class MemberSecurity implements AutoCloseable {
  private final MemberAuthentication authentication;
  private final @Nullable QuorumX509Util tlsSockets;

  MemberSecurity(CatalogServerConfig config) throws IOException {
    authentication = new MemberAuthentication(config.secret());
    if (config.tls() != null) {
      configureTls(config.tls(), config.dataDirectory().resolve("tls-identity.pem"));
    }
    tlsSockets = config.tls() == null ? null : new QuorumX509Util();
  }

  MemberAuthentication getAuthentication() {
    return authentication;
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

  @Override
  public void close() {
    authentication.close();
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
