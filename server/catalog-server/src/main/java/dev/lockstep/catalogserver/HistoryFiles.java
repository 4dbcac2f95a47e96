package dev.lockstep.catalogserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.catalog.zookeeper.DigestAccess;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Quotas;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One ZooKeeper {@code dataDir}: the snapshots, transaction logs and epochs of one history. */
record HistoryFiles(Path root) {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);
  private static final String CATALOG_ID_FILE = "catalogId";
  private static final String ENSEMBLE_FILE = "ensemble";
  private static final int RETAINED_SNAPSHOT_COUNT = 3;
  private static final Pattern FILE_NAME =
      Pattern.compile(
          "(log|snapshot|epochLink)\\.[0-9a-f]+|currentEpoch|acceptedEpoch|catalogId|ensemble");

  List<Path> listFiles() throws IOException {
    if (!Files.isDirectory(getFileDirectory())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(getFileDirectory())) {
      return files.filter(file -> isHistoryFile(file.toFile().getName())).sorted().toList();
    }
  }

  /**
   * Replays the files as ZooKeeper would, and returns nothing if they are absent, corrupt or have a
   * gap. The replay can delete an empty log, so no server may be running on {@code root}.
   */
  Optional<History> loadHistory() throws IOException {
    FileTxnSnapLog snapLog = new FileTxnSnapLog(root.toFile(), root.toFile());
    try {
      GapDetector gaps =
          new GapDetector(
              listFilesByZxid(FileSnap.SNAPSHOT_FILE_PREFIX).navigableKeySet(),
              listFilesByZxid(FileTxnLog.LOG_FILE_PREFIX),
              new EpochLinks(getFileDirectory()));
      long lastZxid =
          snapLog.restore(
              new DataTree(),
              new ConcurrentHashMap<>(),
              (header, _, _) ->
                  gaps.checkTransaction(snapLog.getLastSnapshotInfo().zxid, header.getZxid()));
      if (lastZxid < 0) {
        return Optional.empty();
      }
      var _ = readEnsemble();
      // A crash can fall between a leader's snapshot and the update of the epoch files.
      long currentEpoch =
          Math.max(
              readEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME), ZxidUtils.getEpochFromZxid(lastZxid));
      long acceptedEpoch = Math.max(readEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME), currentEpoch);
      return Optional.of(
          new History(currentEpoch, lastZxid, acceptedEpoch, readText(CATALOG_ID_FILE, "")));
    } catch (IOException | RuntimeException e) {
      LOG.error("catalog data is corrupt and counts as an empty disk: directory={}", root, e);
      return Optional.empty();
    } finally {
      snapLog.close();
    }
  }

  /** Writes the snapshot of a new catalog, which only holders of {@code secret} can access. */
  void writeInitialSnapshot(String secret) throws IOException {
    DataTree tree = new DataTree();
    FileTxnSnapLog snapLog = new FileTxnSnapLog(root.toFile(), root.toFile());
    try {
      for (String znode : List.of("/", Quotas.procZookeeper, Quotas.quotaZookeeper)) {
        tree.setACL(znode, DigestAccess.createAcl(secret), 0);
      }
      snapLog.save(tree, new ConcurrentHashMap<>(), true);
    } catch (KeeperException e) {
      throw new IllegalStateException("a new data tree lacks a built-in znode", e);
    } finally {
      snapLog.close();
    }
  }

  void writeEpochs(long currentEpoch, long acceptedEpoch) throws IOException {
    writeText(QuorumPeer.ACCEPTED_EPOCH_FILENAME, Long.toString(acceptedEpoch));
    writeText(QuorumPeer.CURRENT_EPOCH_FILENAME, Long.toString(currentEpoch));
  }

  void writeCatalogId(String catalogId) throws IOException {
    writeText(CATALOG_ID_FILE, catalogId);
  }

  /** Returns empty if the members have never changed. */
  Optional<Ensemble> readEnsemble() throws IOException {
    return Optional.of(readText(ENSEMBLE_FILE, ""))
        .filter(text -> !text.isEmpty())
        .map(Ensemble::parse);
  }

  void writeEnsemble(Ensemble ensemble) throws IOException {
    writeText(ENSEMBLE_FILE, ensemble.toText());
  }

  /** Hard-links the files into {@code target}, which a purge or a rename then cannot affect. */
  void linkInto(HistoryFiles target) throws IOException {
    Files.createDirectories(target.getFileDirectory());
    for (Path file : listFiles()) {
      Files.createLink(target.getFileDirectory().resolve(file.toFile().getName()), file);
    }
  }

  void writeArchive(OutputStream output) throws IOException {
    try (ZipOutputStream archive = new ZipOutputStream(output)) {
      archive.setLevel(Deflater.BEST_SPEED);
      for (Path file : listFiles()) {
        archive.putNextEntry(new ZipEntry(file.toFile().getName()));
        Files.copy(file, archive);
      }
    }
  }

  void extractArchive(InputStream input) throws IOException {
    Files.createDirectories(getFileDirectory());
    try (ZipInputStream archive = new ZipInputStream(input)) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!isHistoryFile(entry.getName())) {
          throw new IOException("the history archive has an unexpected file: " + entry.getName());
        }
        Files.copy(archive, getFileDirectory().resolve(entry.getName()));
      }
    }
  }

  /** Deletes all but the last three snapshots and the logs that they need. */
  void purgeOldFiles() throws IOException {
    // ZooKeeper syncs few of its snapshots, and a power loss must not empty all that remain.
    for (Path file : listFiles()) {
      if (file.toFile().getName().startsWith(FileSnap.SNAPSHOT_FILE_PREFIX)) {
        syncPath(file);
      }
    }
    syncPath(getFileDirectory());
    PurgeTxnLog.purge(root.toFile(), root.toFile(), RETAINED_SNAPSHOT_COUNT);
    NavigableMap<Long, Path> logs = listFilesByZxid(FileTxnLog.LOG_FILE_PREFIX);
    if (!logs.isEmpty()) {
      for (Path link : listFilesByZxid(EpochLinks.FILE_PREFIX).headMap(logs.firstKey()).values()) {
        Files.delete(link);
      }
    }
  }

  void syncAll() throws IOException {
    for (Path file : listFiles()) {
      syncPath(file);
    }
    syncPath(getFileDirectory());
    syncPath(root);
  }

  static void syncPath(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }

  private static boolean isHistoryFile(String name) {
    return FILE_NAME.matcher(name).matches();
  }

  private NavigableMap<Long, Path> listFilesByZxid(String prefix) throws IOException {
    NavigableMap<Long, Path> files = new TreeMap<>();
    for (Path file : listFiles()) {
      long zxid = Util.getZxidFromName(file.toFile().getName(), prefix);
      if (zxid >= 0) {
        files.put(zxid, file);
      }
    }
    return files;
  }

  Path getFileDirectory() {
    return root.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
  }

  private long readEpoch(String name) throws IOException {
    return Long.parseLong(readText(name, "0"));
  }

  private String readText(String name, String defaultText) throws IOException {
    Path file = getFileDirectory().resolve(name);
    return Files.exists(file) ? Files.readString(file).strip() : defaultText;
  }

  private void writeText(String name, String text) throws IOException {
    var _ =
        new AtomicFileWritingIdiom(
            getFileDirectory().resolve(name).toFile(),
            (OutputStream output) -> output.write(text.getBytes(UTF_8)));
    syncPath(getFileDirectory());
  }
}
