package dev.lockstep.catalogserver;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.catalogserver.MemberStatus.OutOfQuorum;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The disk of one member.
 *
 * <pre>
 * current/    the history that ZooKeeper runs on
 * retired/    the previous history, kept until the member has caught up
 * scratch/    incomplete copies and deletions, discarded at start-up
 * bootstrap   an operator's request to create a new catalog
 * members-N   an empty file: this member has joined a catalog of N members
 * </pre>
 *
 * <p>The member's history is {@code current} if that holds one, and {@code retired} otherwise.
 * Histories appear and disappear only by atomic renames, so a crash at any step leaves either the
 * old or the new one.
 */
final class DataDirectory {
  private static final String BOOTSTRAP_FILE = "bootstrap";

  /** Fills a new directory with a history. */
  interface HistoryWriter {
    void writeHistory(HistoryFiles target) throws IOException;
  }

  /** Runs after each step that changes the disk, so that tests can crash there. */
  interface StepListener {
    void onStepCompleted(String step) throws IOException;
  }

  private final Path root;
  private final HistoryFiles current;
  private final HistoryFiles retired;
  private final Path scratch;
  private final StepListener stepListener;

  // Guarded by this. Waiting guards poll, and each replay can take a second.
  private List<String> cachedListing = List.of();
  private Optional<History> cachedCurrentHistory = Optional.empty();

  DataDirectory(Path root, StepListener stepListener) {
    this.root = root;
    this.current = new HistoryFiles(root.resolve("current"));
    this.retired = new HistoryFiles(root.resolve("retired"));
    this.scratch = root.resolve("scratch");
    this.stepListener = stepListener;
  }

  static void createRoot(Path root) throws IOException {
    Files.createDirectories(
        root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  static void requestBootstrap(Path root) throws IOException {
    createRoot(root);
    Files.write(root.resolve(BOOTSTRAP_FILE), new byte[0]);
    HistoryFiles.syncPath(root);
  }

  /** Undoes a replacement that a crash interrupted. Call it before any other method. */
  synchronized void recover() throws IOException {
    deleteRecursively(scratch);
    Files.createDirectory(scratch);
    if (Files.exists(retired.root()) && readCurrentHistory().isEmpty()) {
      discard(current);
      rename(retired.root(), current.root());
    }
  }

  /** Returns the size of the catalog that this member has last joined, if it has joined one. */
  OptionalInt findMemberCount() {
    return IntStream.rangeClosed(1, CatalogServerConfig.MAX_MEMBER_COUNT)
        .filter(count -> Files.exists(getMemberCountFile(count)))
        .findFirst();
  }

  HistoryFiles getCurrent() {
    return current;
  }

  boolean isBootstrapRequested() {
    return Files.exists(root.resolve(BOOTSTRAP_FILE));
  }

  synchronized MemberReport readReport(CatalogServerConfig config) throws IOException {
    Optional<History> history = readHistory();
    Optional<Ensemble> stored =
        history.isEmpty()
            ? Optional.empty()
            : (readCurrentHistory().isPresent() ? current : retired).readEnsemble();
    // The release that added the epoch links also added the member count file.
    return new MemberReport(
        new OutOfQuorum(history, isBootstrapRequested(), findMemberCount().isPresent()),
        stored.orElse(Ensemble.fromOptions(config.members())),
        /* isLeader= */ false,
        config.zone());
  }

  synchronized Optional<History> readHistory() throws IOException {
    Optional<History> history = readCurrentHistory();
    return history.isPresent() ? history : loadLinkedCopy(retired);
  }

  synchronized void linkHistoryInto(HistoryFiles target) throws IOException {
    (readCurrentHistory().isPresent() ? current : retired).linkInto(target);
  }

  /** Sends the history. If a server changes it meanwhile, the receiver's check rejects it. */
  void writeArchive(OutputStream output) throws IOException {
    HistoryFiles copy = createScratchDirectory();
    try {
      linkHistoryInto(copy);
      copy.writeArchive(output);
    } finally {
      deleteRecursively(copy.root());
    }
  }

  /** Retires the current history, and replaces it with what {@code writer} produces. */
  void replaceHistory(HistoryWriter writer) throws IOException {
    HistoryFiles replacement = createScratchDirectory();
    try {
      writer.writeHistory(replacement);
      synchronized (this) {
        stepListener.onStepCompleted("write replacement");
        retireHistory();
        rename(replacement.root(), current.root());
      }
    } finally {
      deleteRecursively(replacement.root());
    }
  }

  /** Leaves ZooKeeper an empty directory, with which it cannot vote until it is synchronized. */
  synchronized void retireHistory() throws IOException {
    if (readCurrentHistory().isPresent()) {
      discard(retired);
      rename(current.root(), retired.root());
    } else {
      discard(current);
    }
  }

  /** Deletes what only a member that has not caught up needs. */
  synchronized void completeStartup(String catalogId, int memberCount) throws IOException {
    current.writeCatalogId(catalogId);
    OptionalInt previousCount = findMemberCount();
    Files.write(getMemberCountFile(memberCount), new byte[0]);
    if (previousCount.orElse(memberCount) != memberCount) {
      Files.delete(getMemberCountFile(previousCount.getAsInt()));
    }
    Files.deleteIfExists(root.resolve(BOOTSTRAP_FILE));
    HistoryFiles.syncPath(root);
    stepListener.onStepCompleted("delete bootstrap request");
    discard(retired);
  }

  private Path getMemberCountFile(int memberCount) {
    return root.resolve("members-" + memberCount);
  }

  private Optional<History> readCurrentHistory() throws IOException {
    List<String> listing = new ArrayList<>();
    for (Path file : current.listFiles()) {
      listing.add(file + " " + Files.readAttributes(file, "fileKey,size,lastModifiedTime"));
    }
    if (!listing.equals(cachedListing)) {
      cachedCurrentHistory = loadLinkedCopy(current);
      cachedListing = listing;
    }
    return cachedCurrentHistory;
  }

  private Optional<History> loadLinkedCopy(HistoryFiles files) throws IOException {
    HistoryFiles copy = createScratchDirectory();
    try {
      files.linkInto(copy);
      return copy.loadHistory();
    } finally {
      deleteRecursively(copy.root());
    }
  }

  HistoryFiles createScratchDirectory() throws IOException {
    return new HistoryFiles(Files.createTempDirectory(scratch, "history"));
  }

  private void discard(HistoryFiles files) throws IOException {
    if (Files.exists(files.root())) {
      Path trash = createScratchDirectory().root();
      rename(files.root(), trash.resolve("discarded"));
      deleteRecursively(trash);
    }
  }

  private void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    HistoryFiles.syncPath(root);
    stepListener.onStepCompleted("rename to " + target.getFileName());
  }

  static void deleteRecursively(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
