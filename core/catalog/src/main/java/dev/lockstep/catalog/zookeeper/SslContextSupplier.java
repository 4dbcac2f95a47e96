package dev.lockstep.catalog.zookeeper;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * Gives ZooKeeper's client a context that is loaded once. With its own settings it would read files
 * for each connection, which may be gone by then. Public only because ZooKeeper instantiates it.
 */
public final class SslContextSupplier implements Supplier<SSLContext> {
  private static final String CLASS_PROPERTY = "zookeeper.ssl.context.supplier.class";
  private static final Map<TlsFiles, SSLContext> CONTEXTS = new ConcurrentHashMap<>();

  /**
   * ZooKeeper passes no argument to a supplier. It creates and calls it on the thread that has just
   * read {@link #CLASS_PROPERTY}.
   */
  private static final ThreadLocal<SSLContext> SELECTED_CONTEXT = new ThreadLocal<>();

  static ZKClientConfig createClientConfig(TlsFiles tls) {
    SSLContext context = CONTEXTS.computeIfAbsent(tls, PemFiles::createSslContext);
    return new ZKClientConfig() {
      @Override
      public String getProperty(String key) {
        if (!key.equals(CLASS_PROPERTY)) {
          return super.getProperty(key);
        }
        SELECTED_CONTEXT.set(context);
        return SslContextSupplier.class.getName();
      }
    };
  }

  @Override
  public SSLContext get() {
    SSLContext context = requireNonNull(SELECTED_CONTEXT.get(), "no context was selected");
    SELECTED_CONTEXT.remove();
    return context;
  }
}
