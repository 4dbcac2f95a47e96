package dev.lockstep.format.data;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HexFormat;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The object names of one commit attempt. Its intent covers every object under the prefix. */
public record StagingPrefix(String attemptId) {
  /** The directory of all data objects. */
  public static final String ROOT = "data/";

  public static final String PACK_SUFFIX = ".pack";

  /** The end of {@link #getDataPackKey}. */
  public static final String DATA_PACK_SUFFIX = "/0" + PACK_SUFFIX;

  private static final Pattern ATTEMPT_ID = Pattern.compile("[0-9a-z]{8,64}");
  private static final Pattern OBJECT_KEY =
      Pattern.compile(ROOT + "([0-9a-z]{2})/([0-9a-z]{6,62})/[\\w-]+\\.\\w+");

  private static final Pattern GENERATED_NAME = Pattern.compile("[0-9a-f]{16}\\.(pack|parquet)");

  public StagingPrefix {
    checkArgument(ATTEMPT_ID.matcher(attemptId).matches(), "malformed attemptId='%s'", attemptId);
  }

  public static StagingPrefix generate(RandomGenerator random) {
    return new StagingPrefix(generateName(random, 12));
  }

  private static String generateName(RandomGenerator random, int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Returns the prefix that covers {@code objectKey}, or empty if it is not a staged object. */
  public static Optional<StagingPrefix> findOwner(String objectKey) {
    Matcher matcher = OBJECT_KEY.matcher(objectKey);
    return matcher.matches()
        ? Optional.of(new StagingPrefix(matcher.group(1) + matcher.group(2)))
        : Optional.empty();
  }

  /** The first two characters form a directory, which spreads requests over S3 partitions. */
  public String getPrefix() {
    return ROOT + attemptId.substring(0, 2) + "/" + attemptId.substring(2) + "/";
  }

  public boolean covers(String objectKey) {
    return findOwner(objectKey).filter(this::equals).isPresent();
  }

  /**
   * Returns whether {@link #generatePackKey} or {@link #generateFileKey} can give {@code
   * objectKey}.
   */
  public boolean isGeneratedKey(String objectKey) {
    return covers(objectKey)
        && GENERATED_NAME.matcher(objectKey.substring(getPrefix().length())).matches();
  }

  /** Returns the key of the data pack that holds the change set and so completes the attempt. */
  public String getDataPackKey() {
    return getPrefix() + "0" + PACK_SUFFIX;
  }

  /** Returns a new key for a pack of small files that is uploaded before the data pack. */
  public String generatePackKey(RandomGenerator random) {
    return getPrefix() + generateName(random, 8) + PACK_SUFFIX;
  }

  /** Returns a new key for a standalone Parquet file. */
  public String generateFileKey(RandomGenerator random) {
    return getPrefix() + generateName(random, 8) + ".parquet";
  }
}
