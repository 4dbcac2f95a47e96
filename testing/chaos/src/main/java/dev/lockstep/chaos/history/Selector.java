package dev.lockstep.chaos.history;

/**
 * The version that a request asks for.
 *
 * @param version the requested version; for a pin or tag, the one that its creation returned
 * @param argument the pin's id, the tag's name or the timestamp
 */
public record Selector(Kind kind, long version, String argument) {
  public static final Selector LATEST = new Selector(Kind.LATEST, 0, "");

  /** Except for {@code LATEST}, the request field of the same name. */
  public enum Kind {
    LATEST,
    MIN_VERSION,
    VERSION,
    PIN,
    TAG,
    TIMESTAMP
  }

  /** Where a request states its selector. */
  public enum Form {
    FIELD,
    COMMENT,
    SETTING
  }

  public static Selector forVersion(long version) {
    return new Selector(Kind.VERSION, version, "");
  }
}
