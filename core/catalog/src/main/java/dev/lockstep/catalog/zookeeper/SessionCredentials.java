package dev.lockstep.catalog.zookeeper;

import com.google.protobuf.ByteString;

/**
 * What a client needs to resume a ZooKeeper session on any server.
 *
 * @param firstXid numbers the first request of the connection. A server matches a committed write
 *     to a waiting request by session id and xid alone, so a reused xid can give a request the
 *     result of an earlier connection's write.
 */
record SessionCredentials(long id, ByteString password, int firstXid) {
  /** Exceeds the number of requests that a failed connection can still send before it closes. */
  private static final int XID_GAP = 1 << 20;

  /** Asks the server for a new session. */
  static final SessionCredentials NEW_SESSION =
      new SessionCredentials(0, ByteString.copyFrom(new byte[16]), 1);

  /** Returns the credentials for the connection that follows the one of {@code handle}. */
  static SessionCredentials copyFrom(ClientHandle handle) {
    // Xids wrap around to 1, since the protocol reserves negative ones.
    int firstXid = 1 + (int) (((long) handle.allocateXid() + XID_GAP) % (Integer.MAX_VALUE - 1));
    return new SessionCredentials(
        handle.getSessionId(), ByteString.copyFrom(handle.getSessionPasswd()), firstXid);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "0x" + Long.toHexString(id);
  }
}
