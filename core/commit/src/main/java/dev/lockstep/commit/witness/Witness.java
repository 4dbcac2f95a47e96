package dev.lockstep.commit.witness;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.proto.WitnessRequest;
import dev.lockstep.commit.proto.WitnessResponse;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.Messages;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds, in memory, the greatest published root pointer that it has received. Thread-safe.
 *
 * <p>It starts from a linearizable read of the catalog, which covers every pointer that an earlier
 * process of this witness acknowledged.
 */
public final class Witness {
  private record Incarnation(long id, WitnessState state) {}

  private final Catalog catalog;
  private final long startId;
  private final MonotonicClock clock;
  private final AtomicReference<@Nullable Incarnation> incarnation = new AtomicReference<>();

  /** {@code startId} tells this process from every other witness, earlier ones included. */
  public Witness(Catalog catalog, long startId, MonotonicClock clock) {
    this.clock = clock;
    this.startId = startId;
    this.catalog = catalog;
  }

  /**
   * Answers a request of a {@link WitnessQuorum}. Only the first of an incarnation does I/O.
   *
   * @throws dev.lockstep.common.LockstepException if that read of the catalog fails
   */
  public byte[] handleRequest(byte[] encodedRequest) {
    WitnessRequest request = Messages.parse(WitnessRequest.parser(), encodedRequest);
    while (true) {
      Incarnation current = incarnation.get();
      if (current != null && current.id() == request.getIncarnation()) {
        return current.state().applyRequest(request).toByteArray();
      }
      RootEntry root = RootEntry.readLatest(catalog);
      WitnessSet witnesses = root.witnesses();
      if (witnesses == null || witnesses.incarnation() != request.getIncarnation()) {
        return WitnessResponse.newBuilder().setIsObsolete(true).build().toByteArray();
      }
      // A state that was installed during the read may already have a greater pointer.
      incarnation.compareAndSet(
          current,
          new Incarnation(
              witnesses.incarnation(), new WitnessState(root.pointer(), startId, clock)));
    }
  }
}
