package dev.lockstep.common;

/**
 * The version of the rules that a client of the HTTP API follows, which it declares in a header.
 */
public final class ProtocolVersion {
  public static final String HEADER = "Lockstep-Protocol";

  /**
   * The Python client has a copy. Raise both when a node must refuse something to older clients.
   */
  public static final int CURRENT = 1;

  /** Stands for plain HTTP users, and for the clients before release 0.3.0. */
  public static final int UNDECLARED = 0;

  private ProtocolVersion() {}

  /** Throws {@code INVALID_REQUEST} unless {@code headerValue} is a version of this release. */
  public static int parseHeader(String headerValue) {
    for (int version = CURRENT; version > UNDECLARED; version--) {
      if (headerValue.equals(Integer.toString(version))) {
        return version;
      }
    }
    throw new LockstepException(
        ErrorCode.INVALID_REQUEST,
        "%s=%s is not supported by this node, whose highest version is %d; upgrade the nodes before the clients"
            .formatted(HEADER, headerValue, CURRENT));
  }
}
