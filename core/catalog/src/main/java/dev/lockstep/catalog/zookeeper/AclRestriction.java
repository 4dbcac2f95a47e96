package dev.lockstep.catalog.zookeeper;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;

/** Replaces the ACL {@code world:anyone} of a catalog that was created without a secret. */
record AclRestriction(Connection connection, List<ACL> acl, LongSupplier deadlineNanos) {
  private static final int MAX_PIPELINED_REQUESTS = 256;

  /** The chroot and the barrier change last, so the next call completes an interrupted one. */
  void restrictCatalog(ZnodeLayout layout)
      throws ExecutionException, TimeoutException, InterruptedException {
    List<String> lastZnodes = filterOpen(List.of(layout.chroot(), layout.getBarrierZnode()));
    if (lastZnodes.isEmpty()) {
      return;
    }
    List<String> level = List.of(layout.getEntryDirectory(), layout.getMarkerDirectory());
    while (!level.isEmpty()) {
      restrictZnodes(filterOpen(level));
      level =
          sendRequests(level, connection::getChildren).entrySet().stream()
              .flatMap(
                  parent -> parent.getValue().stream().map(name -> parent.getKey() + '/' + name))
              .toList();
    }
    restrictZnodes(lastZnodes);
  }

  private List<String> filterOpen(List<String> znodes)
      throws ExecutionException, TimeoutException, InterruptedException {
    return sendRequests(znodes, connection::getAcl).entrySet().stream()
        .filter(znode -> znode.getValue().containsAll(ZooDefs.Ids.OPEN_ACL_UNSAFE))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void restrictZnodes(List<String> znodes)
      throws ExecutionException, TimeoutException, InterruptedException {
    var _ = sendRequests(znodes, znode -> connection.setAcl(znode, acl));
  }

  private <T> Map<String, T> sendRequests(
      List<String> znodes, Function<String, CompletableFuture<T>> sender)
      throws ExecutionException, TimeoutException, InterruptedException {
    Map<String, T> results = new LinkedHashMap<>();
    for (List<String> batch : Lists.partition(znodes, MAX_PIPELINED_REQUESTS)) {
      List<CompletableFuture<T>> responses = batch.stream().map(sender).toList();
      for (int index = 0; index < batch.size(); index++) {
        results.put(
            batch.get(index),
            connection.awaitResponse(responses.get(index), deadlineNanos.getAsLong()));
      }
    }
    return results;
  }
}
