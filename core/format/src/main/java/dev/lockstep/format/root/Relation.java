package dev.lockstep.format.root;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.tree.EncodedTree;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or view in a dataset's tree, or the stream positions and row policies that the tree holds
 * after them.
 */
public sealed interface Relation {
  Tree<Relation, TreeType.NoSummary> TREE =
      new Tree<>(TreeType.withoutSummary(32, new RelationCodec()));

  String name();

  static EncodedTree<Relation> openTree(NodeReader reader, @Nullable NodeRef root) {
    return new EncodedTree<>(
        TREE,
        (stored, edited) ->
            stored instanceof TableLink
                    && edited instanceof TableLink(String name, NodeRef manifest)
                    && name.equals(stored.name())
                ? manifest
                : null,
        reader,
        root);
  }

  /** Returns the manifest of a relation that has file entries. */
  default Optional<NodeRef> findManifest() {
    return switch (this) {
      case TableLink link -> Optional.of(link.manifest());
      case View _, Policies _, Position _ -> Optional.empty();
    };
  }

  /**
   * Returns the first {@code limit} tables and views of {@code dataset}, and reads no positions.
   */
  static List<Relation> listNamed(NodeReader reader, Dataset dataset, int limit) {
    return TREE.listRange(
        reader, dataset.relations(), ByteString.EMPTY, Position.KEY_PREFIX, limit);
  }

  /**
   * The row policies of one table. No name finds them, and no listing of relations has them.
   *
   * @param tableId {@link #ALL_TABLES} for the policies of the whole dataset
   * @param conditionsByName SQL conditions, by the normalized name of their policy
   * @param predecessors the tables that this one has replaced, the latest first
   */
  record Policies(
      long tableId, Map<String, String> conditionsByName, List<Predecessor> predecessors)
      implements Relation {
    public static final long ALL_TABLES = 0;

    private static final int MAX_PREDECESSOR_COUNT = 64;

    /** No UTF-8 name has this byte. */
    private static final ByteString KEY_PREFIX = ByteString.copyFrom(new byte[] {(byte) 0xFF});

    public Policies {
      conditionsByName = ImmutableSortedMap.copyOf(conditionsByName);
      predecessors = List.copyOf(predecessors);
    }

    public static Policies createEmpty(long tableId) {
      return new Policies(tableId, ImmutableSortedMap.of(), List.of());
    }

    /** Returns the first {@code limit} policies of {@code dataset}, and reads no positions. */
    public static List<Policies> listFirst(NodeReader reader, Dataset dataset, int limit) {
      return Lists.transform(
          TREE.listRange(reader, dataset.relations(), KEY_PREFIX, /* toKey= */ null, limit),
          Policies.class::cast);
    }

    public static ByteString toKey(long tableId) {
      return KEY_PREFIX.concat(ByteString.copyFrom(Longs.toByteArray(tableId)));
    }

    /** Returns the same policies for a table that replaces this one. */
    public Policies copyTo(long successorId, TableSchema oldSchema, TableSchema newSchema) {
      return new Policies(
          successorId,
          conditionsByName,
          streamLineage()
              .limit(MAX_PREDECESSOR_COUNT)
              .map(predecessor -> predecessor.replaceSuccessor(oldSchema, newSchema))
              .toList());
    }

    /** Returns empty unless {@code id} is this table, or one that it has replaced. */
    public Optional<Predecessor> findPredecessor(long id) {
      return streamLineage().filter(predecessor -> predecessor.tableId() == id).findFirst();
    }

    private Stream<Predecessor> streamLineage() {
      return Stream.concat(Stream.of(Predecessor.createIdentity(tableId)), predecessors.stream());
    }

    @Override
    public String name() {
      return "";
    }
  }

  /** How far the stream {@code name}, which is case-sensitive, has been committed. */
  record Position(String name, long value) implements Relation {
    /** No UTF-8 name has this byte. */
    private static final ByteString KEY_PREFIX = ByteString.copyFrom(new byte[] {(byte) 0xFE});

    private static final int PAGE_SIZE = 2048;

    public static ByteString toKey(String stream) {
      return KEY_PREFIX.concat(ByteString.copyFromUtf8(stream));
    }

    /**
     * Returns the positions of {@code dataset} in name order. It holds one page of them at a time.
     */
    public static Iterable<Position> listAll(NodeReader reader, Dataset dataset) {
      Iterable<List<Position>> pages =
          () ->
              Stream.iterate(
                      listPage(reader, dataset, KEY_PREFIX),
                      page -> !page.isEmpty(),
                      page -> listPage(reader, dataset, toKey(page.getLast().name() + "\0")))
                  .iterator();
      return Iterables.concat(pages);
    }

    private static List<Position> listPage(NodeReader reader, Dataset dataset, ByteString fromKey) {
      return Lists.transform(
          TREE.listRange(reader, dataset.relations(), fromKey, Policies.KEY_PREFIX, PAGE_SIZE),
          Position.class::cast);
    }
  }

  /** A table, represented by its manifest. */
  record TableLink(String name, NodeRef manifest) implements Relation {}

  /**
   * A view: a SELECT statement that is bound at the version being read.
   *
   * @param maxLengths for each of the first columns, the n of PostgreSQL's {@code varchar(n)}, or 0
   * @param postgresTemplate what the PostgreSQL port reads in place of {@code sql}, or ""
   * @param baseTable for a materialized view, the table in the same dataset that has its rollup;
   *     else ""
   * @param signature null for a view of release 0.3.0 or earlier that no DDL has affected
   */
  record View(
      String name,
      String sql,
      List<Integer> maxLengths,
      String postgresTemplate,
      String baseTable,
      @Nullable ViewSignature signature)
      implements Relation {
    public View withSignature(@Nullable ViewSignature newSignature) {
      return new View(name, sql, maxLengths, postgresTemplate, baseTable, newSignature);
    }

    public boolean isMaterialized() {
      return !baseTable.isEmpty();
    }

    public int getMaxLength(int columnIndex) {
      return columnIndex < maxLengths.size() ? maxLengths.get(columnIndex) : 0;
    }
  }
}
