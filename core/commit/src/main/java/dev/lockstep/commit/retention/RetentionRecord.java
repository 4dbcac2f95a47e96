package dev.lockstep.commit.retention;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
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
 */
record RetentionRecord(
    VersionSet retained,
    List<Generation> generations,
    long rotationCount,
    RetentionSettings settings,
    long restoredVersion,
    RecentUses uses) {
  /** Covers a node's poll of the period, and the renewal of its leases, on a slow catalog. */
  private static final Duration POLICY_PROPAGATION_TIME = Duration.ofSeconds(10);

  /** {@code duration} is at most the time for which the generation was, or has been, open. */
  record Generation(Duration duration, VersionSet versions) {}

  RetentionRecord {
    generations = List.copyOf(generations);
  }

  /** Returns a record that keeps all of {@code retained} for one period from now. */
  static RetentionRecord createPinned(
      VersionSet retained, long rotationCount, RetentionSettings settings, long restoredVersion) {
    return new RetentionRecord(
        retained,
        List.of(new Generation(Duration.ZERO, retained)),
        rotationCount,
        settings,
        restoredVersion,
        RecentUses.of(retained));
  }

  /** Restarts the period of every version, which gives other nodes time to notice the change. */
  RetentionRecord withPolicy(RetentionPolicy policy) {
    return policy.equals(settings.policy())
        ? this
        : createPinned(retained, rotationCount + 1, settings.withPolicy(policy), restoredVersion);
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
    return createPinned(remaining, rotationCount + 1, adopted, restoredVersion);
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

  /** Returns the generation that opened with {@code rotation}, unless it is dropped or future. */
  Optional<Generation> findGeneration(long rotation) {
    long age = rotationCount - rotation;
    return age >= 0 && age < generations.size()
        ? Optional.of(generations.reversed().get((int) age))
        : Optional.empty();
  }

  /** Returns whether this record misses a pin of {@code versions} from the given generation. */
  boolean lacksPin(long rotation, VersionSet versions) {
    return findGeneration(rotation)
        .map(generation -> !generation.versions.containsAll(versions))
        .orElse(rotation > rotationCount);
  }

  RetentionRecord recordUse(VersionSet versions) {
    return new RetentionRecord(
        retained, generations, rotationCount, settings, restoredVersion, uses.recordUse(versions));
  }

  boolean isRecentlyUsedOrTagged(long version) {
    return uses.containsVersion(version) || settings.tags().containsValue(version);
  }

  /** Pins again what the open generation of {@code earlier} had, if this record lacks it. */
  RetentionRecord regainPins(RetentionRecord earlier) {
    VersionSet versions = earlier.generations.getLast().versions.intersect(retained);
    return lacksPin(earlier.rotationCount, versions) ? pin(versions) : this;
  }

  RetentionRecord pin(VersionSet versions) {
    checkRetained(versions);
    if (isPinned(versions)) {
      return this;
    }

    return withOpenGeneration(
        new Generation(getOpenDuration(), generations.getLast().versions.addCoarsely(versions)));
  }

  Duration getOpenDuration() {
    return generations.getLast().duration;
  }

  /** Records that the generation {@code openRotationCount} has been open for {@code duration}. */
  RetentionRecord recordOpenDuration(long openRotationCount, Duration duration) {
    return openRotationCount != rotationCount || duration.compareTo(getOpenDuration()) <= 0
        ? this
        : withOpenGeneration(new Generation(duration, generations.getLast().versions));
  }

  private RetentionRecord withOpenGeneration(Generation open) {
    List<Generation> changed = new ArrayList<>(generations);
    changed.set(changed.size() - 1, open);
    return new RetentionRecord(retained, changed, rotationCount, settings, restoredVersion, uses);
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
        retained, generations, rotationCount, newSettings, restoredVersion, uses);
  }

  void checkRetained(VersionSet versions) {
    if (!retained.containsAll(versions)) {
      throw createExpiredError(versions.getFirst());
    }
  }

  LockstepException createExpiredError(long version) {
    return new LockstepException(
        ErrorCode.VERSION_EXPIRED,
        "version %d is older than the retained history, which is complete from version %d; use a newer version, or pin or tag it in time"
            .formatted(version, retained.getLastRangeStart()));
  }

  /**
   * Closes the open generation, which has lasted for the rotation interval, and drops expired ones.
   * The next one holds {@code firstVersion}, all later versions, and {@code branchBases}.
   */
  RetentionRecord rotate(RetentionPolicy policy, long firstVersion, List<Long> branchBases) {
    List<VersionSet> held = new ArrayList<>(Lists.transform(branchBases, VersionSet::of));
    held.add(VersionSet.from(firstVersion));
    Deque<Generation> kept = new ArrayDeque<>();
    kept.add(new Generation(Duration.ZERO, VersionSet.union(held)));
    Duration age = Duration.ZERO;
    for (Generation generation : generations.reversed()) {
      if (age.compareTo(policy.period().plus(policy.getSlack())) >= 0) {
        break;
      }
      Duration duration = age.isZero() ? policy.getRotationInterval() : generation.duration;
      kept.addFirst(new Generation(duration, generation.versions));
      age = age.plus(duration);
    }
    List<VersionSet> needed = new ArrayList<>(kept.stream().map(Generation::versions).toList());
    settings.tags().values().forEach(version -> needed.add(VersionSet.of(version)));
    return new RetentionRecord(
        retained.intersect(VersionSet.union(needed)),
        List.copyOf(kept),
        rotationCount + 1,
        settings,
        restoredVersion,
        (rotationCount + 1) % RetentionPolicy.ROTATIONS_PER_PERIOD == 0
            ? uses.openPeriod(VersionSet.from(firstVersion))
            : uses);
  }

  ByteString toBytes() {
    var proto =
        RetentionProtos.RetentionRecord.newBuilder()
            .addAllRetainedVersions(retained.toEndpoints())
            .setRotationCount(rotationCount)
            .setRestoredVersion(restoredVersion)
            .setSettings(settings.toProto());
    for (Generation generation : generations) {
      proto
          .addGenerationsBuilder()
          .setDurationMillis(generation.duration.toMillis())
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
        Lists.transform(
            proto.getGenerationsList(),
            generation ->
                new Generation(
                    Duration.ofMillis(generation.getDurationMillis()),
                    VersionSet.fromEndpoints(generation.getVersionsList()))),
        proto.getRotationCount(),
        RetentionSettings.fromProto(proto.getSettings()),
        proto.getRestoredVersion(),
        proto.getUsedVersionsCount() == 0
            ? RecentUses.of(retained)
            : new RecentUses(
                Lists.transform(
                    proto.getUsedVersionsList(),
                    used -> VersionSet.fromEndpoints(used.getVersionsList()))));
  }
}
