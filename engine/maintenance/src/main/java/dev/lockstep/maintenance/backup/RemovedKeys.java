package dev.lockstep.maintenance.backup;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hashing;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.maintenance.proto.IndexedBackup;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of expired backups that an unreadable backup cannot need, whatever its tags are: the
 * ledger of a backup between them lacks the object, and an object never returns to the ledger.
 */
final class RemovedKeys {
  /** A false positive only keeps an object. */
  private static final double FALSE_POSITIVE_RATE = 1e-6;

  private final BackupRepository repository;
  private final NodeReader reader;
  private final Predicate<String> isCandidate;
  private final LongStream.Builder fingerprints = LongStream.builder();

  private record LedgerFilter(long version, BloomFilter<CharSequence> objectKeys) {}

  RemovedKeys(BackupRepository repository, NodeReader reader, Predicate<String> isCandidate) {
    this.repository = repository;
    this.reader = reader;
    this.isCandidate = isCandidate;
  }

  /**
   * Returns a test for the candidates that only {@code backups} below {@code minId} have, and that
   * no backup of {@code unreadableVersion} or later needs. Call it once.
   */
  Predicate<String> findKeys(List<IndexedBackup> backups, long minId, long unreadableVersion) {
    List<IndexedBackup> expired = backups.stream().filter(other -> other.getId() < minId).toList();
    expired.forEach(backup -> addKey(backup.getManifestKey()));
    backups.stream()
        .filter(backup -> backup.getVersion() < unreadableVersion)
        .sorted(BackupRepository.VERSION_ORDER.reversed())
        .map(backup -> BackupRepository.findReadable(() -> readLedger(backup)))
        .filter(Optional::isPresent)
        .map(Optional::get)
        .findFirst()
        .ifPresent(ledger -> addObjects(expired, ledger));
    long[] sorted = fingerprints.build().sorted().toArray();
    return key -> Arrays.binarySearch(sorted, computeFingerprint(key)) >= 0;
  }

  private LedgerFilter readLedger(IndexedBackup backup) {
    ObjectLedger ledger = repository.readBackup(backup).openLedger(reader);
    BloomFilter<CharSequence> keys =
        BloomFilter.create(
            Funnels.unencodedCharsFunnel(), ledger.getSummary().objectCount(), FALSE_POSITIVE_RATE);
    ledger.visitLeavesAfter(0, page -> page.forEach(object -> keys.put(object.objectKey())));
    return new LedgerFilter(backup.getVersion(), keys);
  }

  private void addObjects(List<IndexedBackup> expired, LedgerFilter ledger) {
    Backup lastBackup = null;
    for (IndexedBackup indexed : expired) {
      if (indexed.getVersion() < ledger.version()) {
        Backup base = lastBackup;
        lastBackup =
            BackupRepository.findReadable(() -> addObjects(indexed, base, ledger)).orElse(base);
      }
    }
  }

  private Backup addObjects(IndexedBackup indexed, @Nullable Backup base, LedgerFilter ledger) {
    Backup backup = repository.readBackup(indexed);
    backup.visitObjects(
        reader,
        base,
        page ->
            page.stream()
                .filter(object -> !ledger.objectKeys().mightContain(object.objectKey()))
                .forEach(object -> addKey(BackupRepository.OBJECT_PREFIX + object.objectKey())));
    return backup;
  }

  private void addKey(String key) {
    if (isCandidate.test(key)) {
      fingerprints.add(computeFingerprint(key));
    }
  }

  private static long computeFingerprint(String key) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(key).asLong();
  }
}
