package dev.lockstep.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The shards of which one member of a bundled store has a copy. It is a hint: a client that sends a
 * request to such a member saves the store a transfer, but any member answers any request.
 *
 * @param epoch rises whenever a shard moves
 */
public record HeldShards(long epoch, int shardCount, Set<Integer> shardIndexes) {
  /** The store reports the hint in this header. */
  public static final String HEADER = "x-lockstep-shards";

  private static final Pattern FORMAT =
      Pattern.compile("([0-9]{1,18})/([1-9][0-9]{0,8})/((?:[0-9]{1,9},)*[0-9]{0,9})");

  /** Returns empty unless {@code text} is a result of {@link #format}. */
  public static Optional<HeldShards> parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new HeldShards(
            Long.parseLong(requireNonNull(parts.group(1))),
            Integer.parseInt(requireNonNull(parts.group(2))),
            Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(requireNonNull(parts.group(3)))
                .map(Integer::valueOf)
                .collect(Collectors.toUnmodifiableSet())));
  }

  /** Returns the key under which the store keeps an object. */
  public static byte[] getStorageKey(String bucket, String objectKey) {
    return ("o/" + bucket + "/" + objectKey).getBytes(UTF_8);
  }

  /** Returns the hash whose remainder is the shard of {@code storageKey}. */
  public static int hashKey(byte[] storageKey) {
    return Hashing.murmur3_32_fixed().hashBytes(storageKey).asInt();
  }

  public boolean containsKey(int keyHash) {
    return shardIndexes.contains(Math.floorMod(keyHash, shardCount));
  }

  public String format() {
    return epoch + "/" + shardCount + "/" + Joiner.on(',').join(shardIndexes);
  }
}
