package dev.lockstep.chaos.history;

/**
 * The version that a request asks for.
 *
 * @param version the requested version; for a pin or tag, the one that its creation returned
 * @param argument the pin's id, the tag's name or the timestamp
 */
public record Selector(Kind kind, long version, String argument) {
  public static final Selector LATEST = new Selector(Kind.LATEST, 0, "");

  /** Except for {@code LATEST} and {@code STALE}, the request field of the same name. */
  public enum Kind {
    LATEST,
    MIN_VERSION,
    VERSION,
    PIN,
    TAG,
    TIMESTAMP,
    /** A read of the latest version that has used its {@code max_staleness_ms}. */
    STALE
  }

  /** Where a request states its selector. */
  public enum Form {
    FIELD,
    COMMENT,
    SETTING
  }

  /** The argument is the {@code staleness_ms} of the response, and the version its limit. */
  public static Selector forStaleRead(long stalenessMillis, long maxStalenessMillis) {
    return new Selector(Kind.STALE, maxStalenessMillis, Long.toString(stalenessMillis));
  }

  public static Selector forVersion(long version) {
    return new Selector(Kind.VERSION, version, "");
  }
}
