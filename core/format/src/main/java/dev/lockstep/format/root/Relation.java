package dev.lockstep.format.root;

import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.util.List;

/** A table or view in a dataset's tree. */
public sealed interface Relation {
  Tree<Relation, TreeType.NoSummary> TREE =
      new Tree<>(TreeType.withoutSummary(32, new RelationCodec()));

  String name();

  /** A table, represented by its manifest. */
  record TableLink(String name, NodeRef manifest) implements Relation {}

  /**
   * A view: a SELECT statement that is bound at the version being read.
   *
   * @param maxLengths for each of the first columns, the n of PostgreSQL's {@code varchar(n)}, or 0
   * @param postgresTemplate what the PostgreSQL port reads in place of {@code sql}, or ""
   * @param baseTable for a materialized view, the table in the same dataset that has its rollup;
   *     else ""
   */
  record View(
      String name, String sql, List<Integer> maxLengths, String postgresTemplate, String baseTable)
      implements Relation {
    public boolean isMaterialized() {
      return !baseTable.isEmpty();
    }

    public int getMaxLength(int columnIndex) {
      return columnIndex < maxLengths.size() ? maxLengths.get(columnIndex) : 0;
    }
  }
}
