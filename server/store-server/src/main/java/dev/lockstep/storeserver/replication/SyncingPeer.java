package dev.lockstep.storeserver.replication;

import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** A peer with which this member exchanges placements as soon as they differ. */
final class SyncingPeer implements Member {
  private final Member peer;
  private final Runnable exchange;
  private final AtomicBoolean isExchanging = new AtomicBoolean();

  SyncingPeer(Member peer, Runnable exchange) {
    this.peer = peer;
    this.exchange = exchange;
  }

  @Override
  public ReplicaResponse sendRequest(ReplicaRequest request) throws IOException {
    ReplicaResponse response = peer.sendRequest(request);
    if (response.getStatus() == ReplicaResponse.Status.OTHER_PLACEMENT
        && isExchanging.compareAndSet(false, true)) {
      // On its own thread, because a new placement interrupts the threads of the former replicas.
      Thread.startVirtualThread(
          () -> {
            try {
              exchange.run();
            } finally {
              isExchanging.set(false);
            }
          });
    }
    return response;
  }

  @Override
  public Optional<InputStream> openContent(ContentRequest request) throws IOException {
    return peer.openContent(request);
  }

  @Override
  public int estimateCost() {
    return peer.estimateCost();
  }

  @Override
  public String toString() {
    return peer.toString();
  }
}
