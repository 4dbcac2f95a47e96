package dev.lockstep.server.auth;

import com.google.common.collect.ImmutableList;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.IssuerMessage;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * An application that signs JWTs for its tenants.
 *
 * @param name the claim {@code iss} of its JWTs
 * @param publicKeys in PEM; any of them may verify a JWT
 * @param read the datasets in which its tenants read what policies allow
 * @param maxStaleness see {@link Grants}
 * @param disabled whether it comes from a backup, and no admin has enabled it yet
 */
public record Issuer(
    String name,
    List<String> publicKeys,
    String audience,
    List<String> read,
    Duration maxLifetime,
    Duration maxStaleness,
    boolean disabled) {
  private static final int MAX_KEY_COUNT = 4;
  private static final Duration MAX_LIFETIME = Duration.ofDays(1);
  private static final int MAX_BYTES = 16 * 1024;
  private static final Pattern NAME_PATTERN = Pattern.compile("\\w\\p{Graph}{0,199}");

  public Issuer {
    publicKeys = List.copyOf(publicKeys);
    read = ImmutableList.sortedCopyOf(read);
  }

  /** Throws {@code INVALID_REQUEST} unless the issuer can be stored. */
  void checkValid() {
    checkField(
        NAME_PATTERN.matcher(name).matches(),
        "name must have 1 to 200 printable ASCII characters, and start with a letter or digit");
    checkField(
        !publicKeys.isEmpty() && publicKeys.size() <= MAX_KEY_COUNT,
        "public_keys must have 1 to %d keys".formatted(MAX_KEY_COUNT));
    checkField(!audience.isBlank(), "audience must not be blank");
    checkField(!read.isEmpty() && !read.contains(""), "read must name datasets, or '*'");
    checkField(
        maxLifetime.toSeconds() > 0 && maxLifetime.compareTo(MAX_LIFETIME) <= 0,
        "the maximum lifetime must be between one second and 24 hours");
    checkField(
        toChange().getSerializedSize() <= MAX_BYTES,
        "the issuer exceeds %d bytes".formatted(MAX_BYTES));
    Grants.checkMaxStaleness(maxStaleness);
    var _ = parseKeys();
  }

  private static void checkField(boolean isValid, String message) {
    if (!isValid) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, message);
    }
  }

  /**
   * A key's id changes with the other settings, so that it stands for all that a JWT was checked
   * against.
   */
  List<IssuerKey> parseKeys() {
    byte[] settings =
        new Issuer(
                name, List.of(), audience, read, maxLifetime, maxStaleness, /* disabled= */ false)
            .toChange()
            .toByteArray();
    return publicKeys.stream().map(pem -> IssuerKey.parse(pem, settings)).toList();
  }

  Issuer withDisabled(boolean isDisabled) {
    return new Issuer(name, publicKeys, audience, read, maxLifetime, maxStaleness, isDisabled);
  }

  static Issuer fromMessage(IssuerMessage message) {
    return new Issuer(
        message.getName(),
        message.getPublicKeysList(),
        message.getAudience(),
        message.getReadList(),
        Duration.ofMillis(message.getMaxLifetimeMillis()),
        Duration.ofMillis(message.getMaxStalenessMillis()),
        message.getDisabled());
  }

  AccessChange toChange() {
    return AccessChange.newBuilder()
        .setIssuer(
            IssuerMessage.newBuilder()
                .setName(name)
                .addAllPublicKeys(publicKeys)
                .setAudience(audience)
                .addAllRead(read)
                .setMaxLifetimeMillis(maxLifetime.toMillis())
                .setMaxStalenessMillis(maxStaleness.toMillis())
                .setDisabled(disabled))
        .build();
  }
}
