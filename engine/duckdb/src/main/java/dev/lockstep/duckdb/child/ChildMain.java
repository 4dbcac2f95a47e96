package dev.lockstep.duckdb.child;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.lockstep.duckdb.Workload;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.ProcessControl;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.arrow.c.jni.JniLoader;
import org.duckdb.DuckDBDriver;

/**
 * A DuckDB process. It serves each connection on one thread, and exits when its standard input
 * ends, which happens however the node ends.
 */
public final class ChildMain {
  private static final int SOCKET_BACKLOG = 4096;

  private final Map<InstanceSettings, Instance> instances = new ConcurrentHashMap<>();
  private final Map<Long, ChildSession> sessions = new ConcurrentHashMap<>();
  private final Path directory;
  private final Duration cancellationTimeout;

  private ChildMain(Path directory, Duration cancellationTimeout) {
    this.directory = directory;
    this.cancellationTimeout = cancellationTimeout;
  }

  /** The argument is the workload. The temporary directory must be private. */
  public static void main(String[] arguments) throws IOException, SQLException {
    new ChildMain(
            Path.of(requireNonNull(System.getProperty("java.io.tmpdir"))),
            Workload.valueOf(arguments[0]).getCancellationTimeout())
        .acceptConnections();
  }

  private void acceptConnections() throws IOException, SQLException {
    Thread.ofPlatform().name("commands").daemon().start(this::readCommands);
    loadNativeLibraries();
    Thread.ofPlatform()
        .name("memory")
        .daemon()
        .start(
            new MemoryTrimmer(
                () ->
                    instances.keySet().stream()
                        .mapToLong(InstanceSettings::memoryLimitBytes)
                        .max()
                        .orElse(0)));
    try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(
          UnixDomainSocketAddress.of(directory.resolve(ProcessControl.SOCKET_NAME)),
          SOCKET_BACKLOG);
      IO.println(ProcessControl.READY_LINE);
      for (long id = 1; server.isOpen(); id++) {
        startSession(id, new MessageChannel(requireNonNull(server.accept())));
      }
    }
  }

  /**
   * DuckDB and Arrow extract 70 MB of native code. A loaded library needs no name, so unlinking it
   * keeps a killed process from leaking the file.
   */
  private void loadNativeLibraries() throws IOException, SQLException {
    new DuckDBDriver().connect("jdbc:duckdb:;threads=1", new Properties()).close();
    // Both need Linux's library, and one needs /proc. A failure here would fail every statement.
    if ("Linux".equals(System.getProperty("os.name"))) {
      SpillTags.interceptFileAccess();
      try (DirectoryStream<Path> libraries = Files.newDirectoryStream(directory, "libduckdb*")) {
        DisabledFunctions.patchLibrary(Iterables.getOnlyElement(libraries));
      }
    }
    JniLoader.get().ensureLoaded();
    MoreFiles.deleteDirectoryContents(directory);
  }

  private void startSession(long id, MessageChannel channel) {
    ChildSession session =
        new ChildSession(
            id,
            channel,
            settings -> instances.computeIfAbsent(settings, _ -> new Instance(settings)),
            () -> sessions.remove(id));
    sessions.put(id, session);
    session.start();
  }

  private void readCommands() {
    try (BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      input.lines().forEach(line -> Thread.ofPlatform().daemon().start(() -> runCommand(line)));
      MoreFiles.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private void runCommand(String line) {
    long id = Long.parseLong(line.substring(line.indexOf(' ') + 1));
    if (line.startsWith(ProcessControl.CLOSE_COMMAND)) {
      instances.keySet().stream()
          .filter(settings -> settings.databaseId() == id)
          .forEach(settings -> requireNonNull(instances.remove(settings)).close());
      return;
    }
    ChildSession session = sessions.get(id);
    if (session != null && !session.cancelRequest(cancellationTimeout)) {
      IO.println(ProcessControl.UNSTOPPABLE_LINE + id);
      Runtime.getRuntime().halt(ProcessControl.CANCELLATION_EXIT_CODE);
    }
    IO.println(ProcessControl.CANCELLED_LINE + id);
  }
}
