package dev.lockstep.server.auth;

import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.server.proto.AccessEntry;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * The objects of the {@link AccessLog}. No entry is ever deleted, because a paused writer could
 * then reuse its number. Snapshots only shorten the replay.
 */
final class AccessObjects {
  private static final String ENTRY_PREFIX = "access/log/";
  private static final String SNAPSHOT_PREFIX = "access/snapshots/";
  private static final String PROBE_PREFIX = "access/probes/";
  private static final Pattern SEQUENCE_PATTERN = Pattern.compile("[0-9a-f]{16}");
  private static final int MAX_CONCURRENT_READS = 32;

  private final ObjectStore store;

  AccessObjects(ObjectStore store) {
    this.store = store;
  }

  /** Returns false if another entry has the sequence number of {@code entry}. */
  boolean tryWriteEntry(AccessEntry entry) {
    return tryWriteObject(ENTRY_PREFIX, entry);
  }

  /** Throws unless the store accepts a write. */
  void checkWritable() {
    String key = PROBE_PREFIX + UUID.randomUUID();
    store.putIfAbsent(key, new byte[0]);
    var _ = store.deleteObjects(List.of(key));
  }

  /** Stores {@code state}, and deletes the earlier snapshots. */
  void writeSnapshot(AccessState state) {
    var _ = tryWriteObject(SNAPSHOT_PREFIX, state.toSnapshot());
    var _ =
        store.deleteObjects(
            listSequences(SNAPSHOT_PREFIX, 0)
                .filter(sequence -> sequence < state.sequence())
                .mapToObj(sequence -> formatKey(SNAPSHOT_PREFIX, sequence))
                .toList());
  }

  /** Returns {@code base} with every later entry that was stored before this call. */
  AccessState readLatest(AccessState base) {
    AccessState start = base.sequence() == 0 ? readSnapshot() : base;
    return readUpTo(start, listSequences(ENTRY_PREFIX, start.sequence()).max().orElse(0));
  }

  /** Throws {@code DATA_CORRUPTED} if an entry up to {@code lastSequence} is missing. */
  AccessState readUpTo(AccessState base, long lastSequence) {
    return base.applyEntries(
        LongStream.rangeClosed(base.sequence() + 1, lastSequence)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_READS, sequence -> readObject(ENTRY_PREFIX, sequence)))
            .toList());
  }

  private AccessState readSnapshot() {
    long sequence = findLastSnapshot();
    try {
      return sequence == 0
          ? AccessState.EMPTY
          : AccessState.EMPTY.applyEntries(List.of(readObject(SNAPSHOT_PREFIX, sequence)));
    } catch (ObjectNotFoundException e) {
      if (findLastSnapshot() == sequence) {
        throw e;
      }
      return readSnapshot();
    }
  }

  private long findLastSnapshot() {
    return listSequences(SNAPSHOT_PREFIX, 0).max().orElse(0);
  }

  private LongStream listSequences(String prefix, long afterSequence) {
    return store
        .streamObjects(prefix, formatKey(prefix, afterSequence))
        .map(object -> object.key().substring(prefix.length()))
        .filter(SEQUENCE_PATTERN.asMatchPredicate())
        .mapToLong(HexFormat::fromHexDigitsToLong);
  }

  private boolean tryWriteObject(String prefix, AccessEntry entry) {
    try {
      store.putIfAbsent(
          formatKey(prefix, entry.getSequence()), PackTrailer.encode(entry.toByteString()));
      return true;
    } catch (ObjectAlreadyExistsException _) {
      return false;
    }
  }

  private AccessEntry readObject(String prefix, long sequence) {
    String key = formatKey(prefix, sequence);
    return Messages.parse(AccessEntry.parser(), PackTrailer.read(key, store.getObject(key)));
  }

  private static String formatKey(String prefix, long sequence) {
    return prefix + HexFormat.of().toHexDigits(sequence);
  }
}
