package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import java.util.Objects;

/** Edits stream positions. */
record PositionEditor(NamespaceEditor namespace) {
  void movePosition(Change.MovePosition move) {
    String dataset = namespace.getDataset(move.dataset()).name();
    ByteString key = Relation.Position.toKey(move.stream());
    Long actual =
        namespace
            .findEntry(dataset, key)
            .map(entry -> ((Relation.Position) entry).value())
            .orElse(null);
    if (!Objects.equals(actual, move.expected())) {
      throw new PositionMovedException(move, actual);
    }
    Long next = move.next();
    namespace.putEntry(
        dataset, key, next == null ? null : new Relation.Position(move.stream(), next));
  }

  /** Drops the tree unread if it has nothing else. Otherwise the dataset cannot be dropped. */
  void removePositions(String dataset) {
    // The stored tree then includes this commit's own positions.
    namespace.writeRelationTrees();
    NodeReader reader = namespace.getWriter(dataset);
    Dataset stored = namespace.getDataset(dataset);
    if (Relation.listNamed(reader, stored, /* limit= */ 1).isEmpty()
        && Relation.Policies.listFirst(reader, stored, /* limit= */ 1).isEmpty()) {
      namespace.putDataset(new Dataset(stored.name(), /* relations= */ null));
    }
  }
}
