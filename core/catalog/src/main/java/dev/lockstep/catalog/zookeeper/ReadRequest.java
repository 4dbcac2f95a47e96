package dev.lockstep.catalog.zookeeper;

import dev.lockstep.catalog.Entry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A read of the connected server's replica. Results are immutable, so callers can share them. */
sealed interface ReadRequest<T> {
  String path();

  CompletableFuture<T> send(Connection connection, ZnodeLayout layout);

  record GetEntry(String path) implements ReadRequest<Optional<Entry>> {
    @Override
    public CompletableFuture<Optional<Entry>> send(Connection connection, ZnodeLayout layout) {
      return connection
          .getData(layout.getEntryZnode(path))
          .thenApply(data -> data.map(bytes -> ZnodeLayout.decodeEntry(path, bytes)));
    }
  }

  record ListNames(String path) implements ReadRequest<List<String>> {
    @Override
    public CompletableFuture<List<String>> send(Connection connection, ZnodeLayout layout) {
      return connection
          .getChildren(layout.getDirectoryZnode(path))
          .thenApply(ZnodeLayout::decodeEntryNames);
    }
  }

  record ListEntries(String path) implements ReadRequest<List<Entry>> {
    @Override
    public CompletableFuture<List<Entry>> send(Connection connection, ZnodeLayout layout) {
      return new ListNames(path)
          .send(connection, layout)
          .thenCompose(names -> getEntries(names, connection, layout));
    }

    private CompletableFuture<List<Entry>> getEntries(
        List<String> names, Connection connection, ZnodeLayout layout) {
      List<CompletableFuture<Optional<Entry>>> reads =
          names.stream()
              .map(name -> new GetEntry(path + '/' + name).send(connection, layout))
              .toList();
      return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
          .thenApply(_ -> reads.stream().flatMap(read -> read.join().stream()).toList());
    }
  }
}
