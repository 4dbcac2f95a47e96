package dev.lockstep.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.server.proto.WorkingSet;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The working sets in the object store. They are a cache, so a read that fails finds nothing.
 * Thread-safe.
 */
public final class WorkingSetStore {
  /** Keeps a key within S3's 1,024 bytes. */
  static final int MAX_DATASET_LENGTH = 150;

  private static final Logger LOG = LoggerFactory.getLogger(WorkingSetStore.class);
  private static final String PREFIX = "working-sets/";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(PREFIX + "([0-9a-f]{16})-[0-9a-f-]{36}-((?:[0-9a-f]{2})+)");
  private static final HexFormat HEX = HexFormat.of();
  private static final int MAX_LISTED_OBJECTS = 20_000;
  private static final int MAX_OBJECT_BYTES =
      2 * WorkingSets.MAX_QUERIES_PER_DATASET * WorkingSets.MAX_QUERY_BYTES;

  /** One node's working set of one dataset. */
  record StoredSet(String key, String dataset, Instant writeTime, long size) {}

  private final ObjectStore store;

  public WorkingSetStore(ObjectStore store) {
    this.store = store;
  }

  /** Returns the key of the new object. */
  String writeSet(String dataset, WorkingSet workingSet, Instant now) {
    String key =
        "%s%016x-%s-%s"
            .formatted(
                PREFIX,
                now.toEpochMilli(),
                UUID.randomUUID(),
                HEX.formatHex(dataset.getBytes(UTF_8)));
    store.putIfAbsent(key, PackTrailer.encode(workingSet.toByteString()));
    return key;
  }

  /** Returns the largest sets first: the newest may be from a node that answered one query. */
  List<StoredSet> listSets() {
    try {
      return streamSets()
          .limit(MAX_LISTED_OBJECTS)
          .filter(set -> set.size <= MAX_OBJECT_BYTES)
          .sorted(Comparator.comparingLong(StoredSet::size).reversed())
          .toList();
    } catch (RuntimeException e) {
      LOG.warn("cannot list prefix={}: {}", PREFIX, e.toString());
      return List.of();
    }
  }

  Optional<WorkingSet> readSet(StoredSet set) {
    try {
      return Optional.of(
          Messages.parse(WorkingSet.parser(), PackTrailer.read(set.key, store.getObject(set.key))));
    } catch (RuntimeException e) {
      LOG.info("skipping the working set with key={}: {}", set.key, e.toString());
      return Optional.empty();
    }
  }

  /** An object that remains after a failure expires later. */
  void deleteSets(List<String> keys) {
    if (!keys.isEmpty()) {
      var _ = store.deleteObjects(keys);
    }
  }

  /**
   * Also deletes sets from more than {@code maxAge} in the future, whose writer's clock was off.
   */
  void deleteExpiredSets(Instant now, Duration maxAge) {
    deleteSets(
        streamSets()
            .filter(set -> Duration.between(set.writeTime, now).abs().compareTo(maxAge) > 0)
            .map(StoredSet::key)
            .toList());
  }

  private Stream<StoredSet> streamSets() {
    return store.streamObjects(PREFIX).flatMap(object -> parseKey(object).stream());
  }

  private static Optional<StoredSet> parseKey(ObjectSummary object) {
    return Optional.of(KEY_PATTERN.matcher(object.key()))
        .filter(Matcher::matches)
        .map(
            match ->
                new StoredSet(
                    object.key(),
                    new String(HEX.parseHex(requireNonNull(match.group(2))), UTF_8),
                    Instant.ofEpochMilli(
                        HexFormat.fromHexDigitsToLong(requireNonNull(match.group(1)))),
                    object.size()));
  }
}
