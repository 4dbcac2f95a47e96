package dev.lockstep.storeserver.replication;

import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** One store process, this one or a peer. Requests may be delayed, duplicated or lost. */
public interface Member {
  ReplicaResponse sendRequest(ReplicaRequest request) throws IOException;

  /** Returns empty if the member does not hold the content. */
  Optional<InputStream> openContent(ContentRequest request) throws IOException;

  /** Returns a relative cost of a request, which is high for a member that is frozen. */
  int estimateCost();
}
