package dev.lockstep.commit.retention;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.root.Snapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions that must stay readable. It holds no timestamp and its size is bounded.
 *
 * <p>Time is divided into generations. The open one holds the version that was the latest when it
 * opened, all later ones, and whatever is pinned meanwhile. A generation is dropped once those that
 * opened after it have lasted, by their rotators' monotonic clocks, for the period plus the slack.
 *
 * @param retained only ever shrinks, so a version that cleanup saw expired cannot be pinned again
 * @param generations oldest first; the last one is open
 * @param rotationCount identifies the open generation
 * @param restoredVersion no catalog restore has discarded this version or a later one
 * @param readable only ever shrinks. A retained version keeps all metadata, but the files of a
 *     dataset only if it is also among these.
 */
record RetentionRecord(
    VersionSet retained,
    List<Generation> generations,
    long rotationCount,
    RetentionSettings settings,
    long restoredVersion,
    RecentUses uses,
    DatasetVersions readable) {
  /** Bounds the record. Above it, datasets expire only with their versions. */
  private static final int MAX_READABLE_RANGE_COUNT = 4_096;

  /** Covers a node's poll of the period, and the renewal of its leases, on a slow catalog. */
  private static final Duration POLICY_PROPAGATION_TIME = Duration.ofSeconds(10);

  /**
   * What was used during one rotation interval.
   *
   * @param duration at most the time for which the generation was, or has been, open
   * @param holds the datasets for which {@code versions} were used
   */
  record Generation(Duration duration, VersionSet versions, DatasetVersions holds) {
    Generation withDuration(Duration newDuration) {
      return new Generation(newDuration, versions, holds);
    }
  }

  RetentionRecord {
    generations = List.copyOf(generations);
  }

  /** Returns a record that keeps all of {@code retained} for one period from now. */
  static RetentionRecord createPinned(
      VersionSet retained,
      long rotationCount,
      RetentionSettings settings,
      long restoredVersion,
      DatasetVersions readable) {
    return new RetentionRecord(
        retained,
        List.of(new Generation(Duration.ZERO, retained, DatasetVersions.ofEveryDataset(retained))),
        rotationCount,
        settings,
        restoredVersion,
        RecentUses.of(retained),
        readable);
  }

  /** Restarts the period of every version, which gives other nodes time to notice the change. */
  RetentionRecord withPolicy(RetentionPolicy policy) {
    return policy.equals(settings.policy())
        ? this
        : createPinned(
            retained, rotationCount + 1, settings.withPolicy(policy), restoredVersion, readable);
  }

  /**
   * Replaces the settings of an old catalog. As after a catalog restore, the period of every
   * version restarts, because pins are lost too.
   */
  RetentionRecord adoptSettings(RetentionSettings stored, VersionSet storedRetained) {
    VersionSet remaining = retained.intersect(storedRetained);
    RetentionSettings adopted = stored;
    // Release 0.3.0 let such versions expire.
    for (var tag : stored.tags().entrySet()) {
      if (!remaining.contains(tag.getValue())) {
        adopted = adopted.removeTag(tag.getKey());
      }
    }
    return createPinned(remaining, rotationCount + 1, adopted, restoredVersion, readable);
  }

  /**
   * Returns how long the open generation must last. After a change of the period, nodes renew their
   * leases at the old interval until they notice it, which can take longer than a short period.
   */
  Duration getMinOpenDuration(RetentionPolicy policy) {
    boolean hasNewPolicy = rotationCount > 0 && generations.size() == 1;
    return hasNewPolicy
        ? Comparators.max(
            policy.getRotationInterval(), POLICY_PROPAGATION_TIME.minus(policy.period()))
        : policy.getRotationInterval();
  }

  /**
   * Raises the period to at least {@code minPolicy}. A record of format version 1 has no period,
   * but its closed generations show the periods that its nodes used.
   */
  RetentionRecord lengthenPeriod(@Nullable RetentionPolicy minPolicy) {
    Stream<RetentionPolicy> current =
        settings.policy() != null
            ? Stream.of(settings.policy())
            : generations.stream()
                .map(Generation::duration)
                .filter(Duration::isPositive)
                .map(RetentionPolicy::fromRotationInterval);
    return Stream.concat(current, Stream.ofNullable(minPolicy))
        .max(Comparator.comparing(RetentionPolicy::period))
        .map(this::withPolicy)
        .orElse(this);
  }

  /** Returns whether {@code versions} stay readable for the period plus the slack from now. */
  boolean isPinned(VersionSet versions) {
    return retained.containsAll(versions) && generations.getLast().versions.containsAll(versions);
  }

  /** Like {@link #isPinned(VersionSet)}, with the files that {@code scope} still has there. */
  boolean isPinned(ReadScope scope, VersionSet versions) {
    return isPinned(versions) && generations.getLast().holds.containsAll(scope, versions);
  }

  /** Returns the generation that opened with {@code rotation}, unless it is dropped or future. */
  Optional<Generation> findGeneration(long rotation) {
    long age = rotationCount - rotation;
    return age >= 0 && age < generations.size()
        ? Optional.of(generations.reversed().get((int) age))
        : Optional.empty();
  }

  /**
   * Returns whether this record may miss a pin of {@code versions} from the given generation. The
   * pin's scope is not known.
   */
  boolean lacksPin(long rotation, VersionSet versions) {
    return findGeneration(rotation)
        .map(generation -> !generation.holds.containsAll(ReadScope.ALL, versions))
        .orElse(rotation > rotationCount);
  }

  RetentionRecord recordUse(VersionSet versions) {
    return new RetentionRecord(
        retained,
        generations,
        rotationCount,
        settings,
        restoredVersion,
        uses.recordUse(versions),
        readable);
  }

  boolean isRecentlyUsedOrTagged(long version) {
    return uses.containsVersion(version) || settings.tags().containsValue(version);
  }

  /** Pins again what the open generation of {@code earlier} had, if this record lacks it. */
  RetentionRecord regainPins(RetentionRecord earlier) {
    VersionSet versions = earlier.generations.getLast().versions.intersect(retained);
    return lacksPin(earlier.rotationCount, versions) ? pin(ReadScope.ALL, versions) : this;
  }

  RetentionRecord pin(ReadScope scope, VersionSet versions) {
    checkRetained(versions);
    if (isPinned(scope, versions)) {
      return this;
    }

    Generation open = generations.getLast();
    return withOpenGeneration(
        new Generation(
            open.duration,
            open.versions.addCoarsely(versions),
            open.holds.addCoarsely(scope, versions)));
  }

  Duration getOpenDuration() {
    return generations.getLast().duration;
  }

  /** Records that the generation {@code openRotationCount} has been open for {@code duration}. */
  RetentionRecord recordOpenDuration(long openRotationCount, Duration duration) {
    return openRotationCount != rotationCount || duration.compareTo(getOpenDuration()) <= 0
        ? this
        : withOpenGeneration(generations.getLast().withDuration(duration));
  }

  private RetentionRecord withOpenGeneration(Generation open) {
    List<Generation> changed = new ArrayList<>(generations);
    changed.set(changed.size() - 1, open);
    return new RetentionRecord(
        retained, changed, rotationCount, settings, restoredVersion, uses, readable);
  }

  RetentionRecord addTag(String name, long version) {
    checkRetained(VersionSet.of(version));
    return withSettings(settings.addTag(name, version));
  }

  RetentionRecord removeTag(String name) {
    return withSettings(settings.removeTag(name));
  }

  RetentionRecord markBackedUp(RetentionSettings backup) {
    return settings.equals(backup) ? withSettings(settings.markBackedUp()) : this;
  }

  RetentionRecord withSettings(RetentionSettings newSettings) {
    return new RetentionRecord(
        retained, generations, rotationCount, newSettings, restoredVersion, uses, readable);
  }

  void checkRetained(VersionSet versions) {
    if (!retained.containsAll(versions)) {
      throw createExpiredError(versions.getFirst());
    }
  }

  /** Throws {@code VERSION_EXPIRED} unless {@code versions} have the files of {@code scope}. */
  void checkReadable(ReadScope scope, VersionSet versions) {
    if (!readable.containsAll(scope, versions)) {
      throw new LockstepException(
          ErrorCode.VERSION_EXPIRED,
          "version %d is retained only for the datasets of the tokens that still use it, and the history of all is complete from version %d; use a newer version, or pin or tag it in time"
              .formatted(versions.getFirst(), readable.common().getLastRangeStart()));
    }
  }

  /** Likewise, for the datasets of {@code scope} that exist in {@code snapshot}. */
  void checkReadable(ReadScope scope, Snapshot snapshot) {
    VersionSet versions = VersionSet.of(snapshot.getVersion());
    if (!readable.containsAll(scope, versions)) {
      checkReadable(scope.restrictTo(snapshot), versions);
    }
  }

  /** Returns what the generations and the tags keep. */
  DatasetVersions getHolds() {
    return generations.stream()
        .map(Generation::holds)
        .reduce(
            DatasetVersions.ofEveryDataset(settings.getTaggedVersions()), DatasetVersions::union);
  }

  /** Expires each dataset at the versions that nothing holds for it. */
  RetentionRecord expireDatasets() {
    DatasetVersions remaining =
        readable.intersect(getHolds()).intersect(DatasetVersions.ofEveryDataset(retained));
    return remaining.countDatasetRanges() > MAX_READABLE_RANGE_COUNT
        ? this
        : new RetentionRecord(
            retained, generations, rotationCount, settings, restoredVersion, uses, remaining);
  }

  LockstepException createExpiredError(long version) {
    return new LockstepException(
        ErrorCode.VERSION_EXPIRED,
        "version %d is older than the retained history, which is complete from version %d; use a newer version, or pin or tag it in time"
            .formatted(version, retained.getLastRangeStart()));
  }

  /**
   * Closes the open generation, which has lasted for the rotation interval, and drops expired ones.
   * The next one holds {@code latestVersion}, the bases of {@code intents}, and all later versions.
   */
  RetentionRecord rotate(RetentionPolicy policy, long latestVersion, List<Intent> intents) {
    long firstVersion = latestVersion;
    DatasetVersions holds = DatasetVersions.ofEveryDataset(VersionSet.from(latestVersion));
    for (Intent intent : intents) {
      firstVersion = Math.min(firstVersion, intent.baseVersion());
      List<String> datasets = intent.heldDatasets();
      holds =
          holds.addCoarsely(
              datasets.isEmpty() ? ReadScope.ALL : ReadScope.of(datasets),
              VersionSet.from(intent.baseVersion()));
    }
    Deque<Generation> kept = new ArrayDeque<>();
    kept.add(new Generation(Duration.ZERO, VersionSet.from(firstVersion), holds));
    Duration age = Duration.ZERO;
    for (Generation generation : generations.reversed()) {
      if (age.compareTo(policy.period().plus(policy.getSlack())) >= 0) {
        break;
      }
      Duration duration = age.isZero() ? policy.getRotationInterval() : generation.duration;
      kept.addFirst(generation.withDuration(duration));
      age = age.plus(duration);
    }
    List<VersionSet> needed = new ArrayList<>(kept.stream().map(Generation::versions).toList());
    needed.add(settings.getTaggedVersions());
    return new RetentionRecord(
        retained.intersect(VersionSet.union(needed)),
        List.copyOf(kept),
        rotationCount + 1,
        settings,
        restoredVersion,
        (rotationCount + 1) % RetentionPolicy.ROTATIONS_PER_PERIOD == 0
            ? uses.openPeriod(VersionSet.from(firstVersion))
            : uses,
        readable);
  }

  ByteString toBytes() {
    var proto =
        RetentionProtos.RetentionRecord.newBuilder()
            .addAllRetainedVersions(retained.toEndpoints())
            .setRotationCount(rotationCount)
            .setRestoredVersion(restoredVersion)
            .setReadableVersions(readable.toProto())
            .setSettings(settings.toProto());
    for (Generation generation : generations) {
      proto
          .addGenerationsBuilder()
          .setDurationMillis(generation.duration.toMillis())
          .setHolds(generation.holds.toProto())
          .addAllVersions(generation.versions.toEndpoints());
    }
    uses.periods()
        .forEach(versions -> proto.addUsedVersionsBuilder().addAllVersions(versions.toEndpoints()));
    return proto.build().toByteString();
  }

  static RetentionRecord fromBytes(ByteString bytes) {
    var proto = Messages.parse(RetentionProtos.RetentionRecord.parser(), bytes);
    VersionSet retained = VersionSet.fromEndpoints(proto.getRetainedVersionsList());
    return new RetentionRecord(
        retained,
        Lists.transform(proto.getGenerationsList(), RetentionRecord::parseGeneration),
        proto.getRotationCount(),
        RetentionSettings.fromProto(proto.getSettings()),
        proto.getRestoredVersion(),
        proto.getUsedVersionsCount() == 0
            ? RecentUses.of(retained)
            : new RecentUses(
                Lists.transform(
                    proto.getUsedVersionsList(),
                    used -> VersionSet.fromEndpoints(used.getVersionsList()))),
        proto.hasReadableVersions()
            ? DatasetVersions.fromProto(proto.getReadableVersions())
            : DatasetVersions.ALL);
  }

  private static Generation parseGeneration(RetentionProtos.RetentionRecord.Generation proto) {
    VersionSet versions = VersionSet.fromEndpoints(proto.getVersionsList());
    return new Generation(
        Duration.ofMillis(proto.getDurationMillis()),
        versions,
        proto.hasHolds()
            ? DatasetVersions.fromProto(proto.getHolds())
            : DatasetVersions.ofEveryDataset(versions));
  }
}
