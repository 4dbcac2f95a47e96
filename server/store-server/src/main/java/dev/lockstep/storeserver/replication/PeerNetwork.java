package dev.lockstep.storeserver.replication;

import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.Placement;
import java.io.IOException;
import java.net.URI;

/** Reaches the other processes of the store. */
public interface PeerNetwork {
  /** Returns the process at {@code url}, which answers only if {@code description} is its own. */
  Member getMember(URI url, String description);

  /** Calls {@link LocalMember#exchangeStatus} of the process at {@code url}. */
  MemberStatus exchangeStatus(URI url, Placement placement) throws IOException;
}
