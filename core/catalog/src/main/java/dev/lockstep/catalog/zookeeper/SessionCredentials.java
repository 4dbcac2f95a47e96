package dev.lockstep.catalog.zookeeper;

import com.google.protobuf.ByteString;
import org.apache.zookeeper.ZooKeeper;

/** What a client presents to resume a ZooKeeper session on any server. */
record SessionCredentials(long id, ByteString password) {
  /** Asks the server for a new session. */
  static final SessionCredentials NEW_SESSION =
      new SessionCredentials(0, ByteString.copyFrom(new byte[16]));

  static SessionCredentials copyFrom(ZooKeeper handle) {
    return new SessionCredentials(
        handle.getSessionId(), ByteString.copyFrom(handle.getSessionPasswd()));
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "0x" + Long.toHexString(id);
  }
}
