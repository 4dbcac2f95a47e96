package dev.lockstep.server.auth;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.Tenant;
import dev.lockstep.server.proto.GrantsMessage;
import dev.lockstep.storage.StoreLocation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a token may do. Dataset names are compared without regard to ASCII case.
 *
 * <p>The right to write includes the right to read, because DML and conflicts reveal rows.
 *
 * @param admin may manage tokens and maintenance, and read and write every dataset
 * @param read readable datasets, or {@link #ALL_DATASETS}
 * @param write writable datasets, or {@link #ALL_DATASETS}
 * @param principal whose idempotency keys the token uses; empty for the shared ones
 * @param claims if there are any, the token is a tenant's, and reads only what policies allow
 * @param importPrefixes the directories from which it may import, if the node allows them too
 * @param maxStaleness how old a version its queries accept if the latest cannot be confirmed
 */
public record Grants(
    boolean admin,
    Set<String> read,
    Set<String> write,
    String principal,
    Map<String, String> claims,
    Set<String> importPrefixes,
    Duration maxStaleness) {
  private static final int MAX_CLAIMS_LENGTH = 4_096;
  private static final Duration MAX_STALENESS = Duration.ofDays(1);
  static final Pattern PRINCIPAL_PATTERN = Pattern.compile("[a-z0-9_.-]{1,64}");

  public static final String ALL_DATASETS = "*";
  public static final Grants ADMIN = new Grants(true, Set.of(), Set.of());

  public Grants {
    read = normalizeNames(read);
    write = normalizeNames(write);
    claims = ImmutableSortedMap.copyOf(claims);
    importPrefixes = ImmutableSortedSet.copyOf(importPrefixes);
  }

  /** Creates grants for the shared idempotency keys. */
  public Grants(boolean admin, Set<String> read, Set<String> write) {
    this(admin, read, write, ScopedKey.SHARED_PRINCIPAL, Map.of(), Set.of(), Duration.ZERO);
  }

  /**
   * An empty {@code name} is refused: it may be an unset variable, and retries would commit again.
   */
  public Grants withPrincipal(String name) {
    String normalized = Ascii.toLowerCase(name);
    if (!PRINCIPAL_PATTERN.matcher(normalized).matches()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "principal must have 1 to 64 ASCII letters, digits, '_', '.' or '-'");
    }
    return new Grants(admin, read, write, normalized, claims, importPrefixes, maxStaleness);
  }

  /** Empty {@code newClaims} are refused, because the token would then ignore all policies. */
  public Grants withClaims(Map<String, String> newClaims) {
    if (newClaims.isEmpty() || canWriteAny()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "claims must not be empty, and cannot be combined with admin or write");
    }
    String text = newClaims.toString();
    // Storing would replace an unpaired surrogate, and so make different claims equal.
    if (text.length() > MAX_CLAIMS_LENGTH || !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "claims must be valid Unicode, of at most MAX_CLAIMS_LENGTH=%d characters"
              .formatted(MAX_CLAIMS_LENGTH));
    }
    return new Grants(admin, read, write, principal, newClaims, importPrefixes, maxStaleness);
  }

  public Grants withMaxStaleness(Duration newMaxStaleness) {
    checkMaxStaleness(newMaxStaleness);
    return new Grants(admin, read, write, principal, claims, importPrefixes, newMaxStaleness);
  }

  static void checkMaxStaleness(Duration maxStaleness) {
    if (maxStaleness.compareTo(MAX_STALENESS) > 0) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "max_staleness_ms=%d exceeds 24 hours".formatted(maxStaleness.toMillis()));
    }
  }

  public Grants withImportPrefixes(Collection<String> prefixes) {
    return new Grants(
        admin,
        read,
        write,
        principal,
        claims,
        prefixes.stream()
            .map(prefix -> StoreLocation.parse(prefix).toString())
            .collect(Collectors.toSet()),
        maxStaleness);
  }

  /** Returns whether the token may import {@code uri}, which has the scheme {@code s3}. */
  public boolean canImport(String uri) {
    return admin || importPrefixes.stream().anyMatch(uri::startsWith);
  }

  public boolean hasClaims() {
    return !claims.isEmpty();
  }

  /** Throws for a tenant, to whom {@code feature} could reveal hidden rows. */
  public void checkUnrestricted(String feature) {
    if (hasClaims()) {
      throw Tenant.createRefusal(feature);
    }
  }

  public static Grants fromMessage(GrantsMessage message) {
    return new Grants(
        message.getAdmin(),
        Set.copyOf(message.getReadList()),
        Set.copyOf(message.getWriteList()),
        message.getPrincipal(),
        message.getClaimsMap(),
        Set.copyOf(message.getImportPrefixesList()),
        Duration.ofMillis(message.getMaxStalenessMillis()));
  }

  public GrantsMessage toMessage() {
    return GrantsMessage.newBuilder()
        .setAdmin(admin)
        .addAllRead(read)
        .addAllWrite(write)
        .setPrincipal(principal)
        .putAllClaims(claims)
        .addAllImportPrefixes(importPrefixes)
        .setMaxStalenessMillis(maxStaleness.toMillis())
        .build();
  }

  public boolean canRead(String dataset) {
    return canWrite(dataset) || containsDataset(read, dataset);
  }

  public boolean canWrite(String dataset) {
    return admin || containsDataset(write, dataset);
  }

  public boolean canWriteAny() {
    return admin || !write.isEmpty();
  }

  public boolean canReadAll() {
    return canRead(ALL_DATASETS);
  }

  /** Returns what queries may read. Only those of a tenant call {@code latestSnapshot}. */
  public AccessPolicy toAccessPolicy(Supplier<Snapshot> latestSnapshot) {
    return hasClaims()
        ? AccessPolicy.ofTenant(this::canRead, new Tenant(claims, latestSnapshot))
        : toAccessPolicy();
  }

  /** Returns the datasets of which all rows are readable. A tenant has none. */
  public AccessPolicy toAccessPolicy() {
    if (hasClaims()) {
      return AccessPolicy.ofDatasets(_ -> false);
    }
    return canReadAll() ? AccessPolicy.ALLOW_ALL : AccessPolicy.ofDatasets(this::canRead);
  }

  public void checkRead(String dataset) {
    checkRight(canRead(dataset), "the right to read dataset '" + dataset + "'");
  }

  public void checkWriteAny() {
    checkRight(canWriteAny(), "the right to write any dataset");
  }

  public void checkWriteAll() {
    checkRight(canWrite(ALL_DATASETS), "the right to write all datasets");
  }

  public void checkAdmin() {
    checkRight(admin, "the admin right");
  }

  private static void checkRight(boolean isGranted, String description) {
    if (!isGranted) {
      throw new LockstepException(ErrorCode.PERMISSION_DENIED, "the token lacks " + description);
    }
  }

  private static boolean containsDataset(Set<String> datasets, String dataset) {
    return datasets.contains(ALL_DATASETS) || datasets.contains(Ascii.toLowerCase(dataset));
  }

  private static Set<String> normalizeNames(Set<String> datasets) {
    if (datasets.contains("")) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "a dataset name is empty");
    }
    return Collections.unmodifiableSortedSet(
        datasets.stream().map(Ascii::toLowerCase).collect(Collectors.toCollection(TreeSet::new)));
  }
}
