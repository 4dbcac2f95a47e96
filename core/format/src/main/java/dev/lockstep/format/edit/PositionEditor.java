package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.change.Change;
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

  void removePositions(String dataset) {
    // The stored tree then includes this commit's own positions.
    namespace.writeRelationTrees();
    for (Relation.Position position :
        Relation.Position.listAll(namespace.getWriter(dataset), namespace.getDataset(dataset))) {
      namespace.putEntry(dataset, Relation.Position.toKey(position.name()), null);
    }
  }
}
