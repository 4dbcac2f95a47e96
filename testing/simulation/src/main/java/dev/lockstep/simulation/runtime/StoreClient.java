package dev.lockstep.simulation.runtime;

import dev.lockstep.simulation.runtime.FaultInjector.Fault;
import dev.lockstep.simulation.runtime.Network.Link;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's view of the object store, through the simulated network. */
public final class StoreClient extends ForwardingObjectStore {
  private static final Link LINK =
      new Link(Duration.ofMillis(4), Duration.ofMillis(80), Duration.ofSeconds(2));

  private final Network network;
  private final SimulatedProcess process;

  public StoreClient(ObjectStore store, Network network, SimulatedProcess process) {
    super(store);
    this.network = network;
    this.process = process;
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    var _ =
        sendRequest(
            () -> {
              super.putIfAbsent(key, content);
              return key;
            });
  }

  @Override
  public byte[] getObject(String key) {
    return sendRequest(() -> super.getObject(key));
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    return sendRequest(() -> super.getRange(key, offset, length));
  }

  @Override
  public ObjectSuffix getSuffix(String key, int maxLength) {
    return sendRequest(() -> super.getSuffix(key, maxLength));
  }

  @Override
  public OptionalLong findSize(String key) {
    return sendRequest(() -> super.findSize(key));
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
    return sendRequest(() -> super.listObjects(prefix, startAfter));
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    List<String> requestedKeys = List.copyOf(keys);
    return sendRequest(() -> deleteSomeObjects(requestedKeys));
  }

  private List<DeleteFailure> deleteSomeObjects(List<String> keys) {
    List<DeleteFailure> failures = new ArrayList<>();
    for (String key : keys) {
      if (network.getFaults().drawFault(Fault.FAILED_DELETE)) {
        failures.add(new DeleteFailure(key, "InternalError"));
      } else {
        failures.addAll(super.deleteObjects(List.of(key)));
      }
    }
    return failures;
  }

  /** Requests can be duplicated, because the real client retries and hedges them. */
  private <T> T sendRequest(Supplier<T> handler) {
    return network.sendRequest(process, LINK, Runnable::run, true, handler);
  }
}
