package dev.lockstep.cli.cluster;

import dev.lockstep.catalogserver.MemberRole;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;

/** Asks a process whether it has caught up and answers clients. */
final class ReadinessProbe {
  private static final int TIMEOUT_MILLIS = 3000;

  private ReadinessProbe() {}

  static boolean isReady(ProcessSpec process) {
    return switch (process.role()) {
      case CATALOG -> MemberRole.probeRole(process.getMemberAddress()) != MemberRole.UNAVAILABLE;
      case STORE -> respondsWithOk(process.getUrl().resolve("/-/ready"));
      case NODE -> respondsWithOk(process.getUrl().resolve("/ready?allow_standby=true"));
    };
  }

  private static boolean respondsWithOk(URI url) {
    try {
      // Unlike HttpClient, this starts no threads and loads no TLS classes.
      HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return false;
    }
  }
}
