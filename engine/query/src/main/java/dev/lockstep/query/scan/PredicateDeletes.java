package dev.lockstep.query.scan;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.duckdb.SqlLiterals;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Predicate deletes on a relation named {@code data}. Evaluating each for each row is far too slow
 * for hundreds of them, so those of one shape become a join (journal/row-changes.md).
 *
 * @param others the deletes that are in no join, in sequence order
 */
public record PredicateDeletes(List<Join> joins, List<FileEntry> others) {
  public static final String SEQUENCE = "delete_sequence";

  /** Fewer deletes of one shape are cheaper to evaluate than a join is to plan. */
  private static final int MIN_DELETES_PER_JOIN = 4;

  /** A FROM item with the constants and {@link #SEQUENCE} of some deletes, and when one matches. */
  public record Join(String relation, String condition) {}

  private record Alternative(SimplePredicate predicate, FileEntry entry) {}

  /** Groups {@code deletes}, which are in sequence order. */
  public static PredicateDeletes group(List<FileEntry> deletes) {
    Map<List<SimplePredicate.Comparison>, List<Alternative>> byShape = new LinkedHashMap<>();
    for (FileEntry entry : deletes) {
      List<SimplePredicate> alternatives = SimplePredicate.parse(DeleteSql.getPredicate(entry));
      if (alternatives.stream().map(SimplePredicate::shape).distinct().count() == 1) {
        alternatives.forEach(
            simple ->
                byShape
                    .computeIfAbsent(simple.shape(), _ -> new ArrayList<>())
                    .add(new Alternative(simple, entry)));
      }
    }
    List<Join> joins = new ArrayList<>();
    Set<Long> joinedIds = new HashSet<>();
    for (List<Alternative> group : byShape.values()) {
      Set<Long> ids = group.stream().map(alternative -> alternative.entry().id()).collect(toSet());
      if (ids.size() >= MIN_DELETES_PER_JOIN) {
        joins.add(createJoin(group, "predicates_" + joins.size()));
        joinedIds.addAll(ids);
      }
    }
    return new PredicateDeletes(
        joins, deletes.stream().filter(entry -> !joinedIds.contains(entry.id())).toList());
  }

  private static Join createJoin(List<Alternative> group, String alias) {
    List<SimplePredicate.Comparison> shape = group.getFirst().predicate().shape();
    StringJoiner items = new StringJoiner(", ");
    StringJoiner conditions = new StringJoiner(" AND ");
    for (int i = 0; i < shape.size(); i++) {
      int index = i;
      SimplePredicate.Comparison comparison = shape.get(index);
      items.add(
          renderValues(
                  Lists.transform(group, delete -> delete.predicate().values().get(index)),
                  comparison.constantType())
              + " AS value_"
              + index);
      conditions.add(
          "data.%s %s %s.value_%d"
              .formatted(
                  Column.getPhysicalName(comparison.columnId()),
                  comparison.operator(),
                  alias,
                  index));
    }
    items.add(
        renderValues(
                Lists.transform(group, delete -> Long.toString(delete.entry().sequence())),
                TypeKind.BIGINT)
            + " AS "
            + SEQUENCE);
    return new Join("(SELECT %s) AS %s".formatted(items, alias), conditions.toString());
  }

  /** One JSON literal parses many times faster than a list of SQL literals. */
  private static String renderValues(List<String> values, TypeKind type) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    values.forEach(array::add);
    return "CAST(unnest(from_json(%s, '[\"VARCHAR\"]')) AS %s)"
        .formatted(SqlLiterals.quote(array.toString()), type);
  }

  /** Returns the ANTI JOIN and WHERE clauses that leave the live rows of a {@link FileSet}. */
  String renderClauses(TableSchema schema) {
    StringBuilder sql = new StringBuilder();
    joins.forEach(
        join ->
            sql.append(
                " ANTI JOIN %s ON %s AND data.%s < %s"
                    .formatted(join.relation(), join.condition(), FileSet.SEQUENCE, SEQUENCE)));
    if (others.isEmpty()) {
      return sql.toString();
    }
    // A row is live if it is no older than the newest delete that matches it.
    Map<String, Long> newestSequences = new LinkedHashMap<>();
    others
        .reversed()
        .forEach(
            entry ->
                newestSequences.putIfAbsent(
                    DeleteSql.renderCondition(DeleteSql.getPredicate(entry), schema),
                    entry.sequence()));
    return newestSequences.entrySet().stream()
        .map(match -> "WHEN " + match.getKey() + " THEN " + match.getValue())
        .collect(joining(" ", sql + " WHERE " + FileSet.SEQUENCE + " >= CASE ", " ELSE 0 END"));
  }
}
