package dev.lockstep.format.root;

import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;

/** A table or view in a dataset's tree. */
public sealed interface Relation {
  Tree<Relation, TreeType.NoSummary> TREE =
      new Tree<>(TreeType.withoutSummary(32, new RelationCodec()));

  String name();

  /** A table, represented by its manifest. */
  record TableLink(String name, NodeRef manifest) implements Relation {}

  /** A view: a SELECT statement that is bound at the version being read. */
  record View(String name, String sql) implements Relation {}
}
