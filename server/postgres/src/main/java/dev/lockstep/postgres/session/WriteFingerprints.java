package dev.lockstep.postgres.session;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.postgres.SessionInput;
import dev.lockstep.sql.postgres.TimeZones;
import dev.lockstep.transaction.RequestFingerprints;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Digests the writes that a commit applies. Outcomes outlive upgrades: this encoding must not
 * change. Not thread-safe.
 *
 * <p>A fingerprint covers a {@link SessionInput} only if a write has used it. A retry may be unable
 * to execute its writes, so it tries each combination.
 */
final class WriteFingerprints {
  private record Entry(HashCode content, ZoneId zone, List<String> searchPath) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Set<SessionInput> usedInputs = EnumSet.noneOf(SessionInput.class);

  void addWrite(Write write, Settings settings) {
    Hasher hasher = Hashing.sha256().newHasher();
    write.contentHasher().accept(hasher);
    settings
        .findValue(Setting.BRANCH)
        .filter(_ -> !write.managesBranch())
        .ifPresent(branch -> hasher.putUnencodedChars(Identifiers.normalize(branch)));
    entries.add(new Entry(hasher.hash(), settings.getTimeZone(), settings.getSearchPath()));
    usedInputs.addAll(write.sessionInputs());
  }

  int getWriteCount() {
    return entries.size();
  }

  /** Forgets the writes after the first {@code writeCount}. */
  void discardWrites(int writeCount) {
    entries.subList(writeCount, entries.size()).clear();
  }

  Fingerprint computeFingerprint() {
    return computeFingerprint(usedInputs);
  }

  boolean matchesFingerprint(Fingerprint recorded) {
    return Sets.powerSet(EnumSet.allOf(SessionInput.class)).stream()
        .map(this::computeFingerprint)
        .anyMatch(recorded::equals);
  }

  private Fingerprint computeFingerprint(Set<SessionInput> inputs) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Entry entry : entries) {
      String zone = inputs.contains(SessionInput.TIME_ZONE) ? TimeZones.getName(entry.zone()) : "";
      String path = inputs.contains(SessionInput.SEARCH_PATH) ? entry.searchPath().toString() : "";
      hasher.putBytes(entry.content().asBytes());
      hasher.putInt(zone.length()).putUnencodedChars(zone);
      hasher.putInt(path.length()).putUnencodedChars(path);
    }
    return RequestFingerprints.computeForDigest("postgresql:" + hasher.hash());
  }
}
