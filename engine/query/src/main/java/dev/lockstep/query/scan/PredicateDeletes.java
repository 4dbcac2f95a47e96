package dev.lockstep.query.scan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.scan.FilterSql.Bound;
import dev.lockstep.sql.SqlLiterals;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;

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

  private static final int MAX_ALTERNATIVES = 1_000;
  private static final Set<TypeKind> JOINED_TYPES =
      Set.of(
          TypeKind.BIGINT,
          TypeKind.VARCHAR,
          TypeKind.UUID,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ);

  /** A FROM item with the constants and {@link #SEQUENCE} of some deletes, and when one matches. */
  public record Join(String relation, String condition) {}

  /** A comparison without its constant. */
  private record Comparison(int columnId, String operator, TypeKind constantType) {}

  /** A conjunction under which {@code entry} removes a row. */
  private record Alternative(List<Bound> bounds, FileEntry entry) {
    ColumnType getType(Bound bound) {
      return requireNonNull(DeleteSql.getPredicate(entry).columnTypes().get(bound.columnId()));
    }

    List<Comparison> getShape() {
      return bounds.stream()
          .map(bound -> new Comparison(bound.columnId(), bound.operator(), getConstantType(bound)))
          .toList();
    }

    TypeKind getConstantType(Bound bound) {
      TypeKind kind = getType(bound).kind();
      return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER ? TypeKind.BIGINT : kind;
    }

    String formatValue(int index) {
      Bound bound = bounds.get(index);
      Object value = requireNonNull(FilterSql.decodeValue(bound.value(), getType(bound)));
      return value instanceof LocalDateTime time
          ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
          : value.toString();
    }
  }

  /** Groups {@code deletes}, which are in sequence order. */
  public static PredicateDeletes group(List<FileEntry> deletes) {
    Map<List<Comparison>, List<Alternative>> byShape = new LinkedHashMap<>();
    for (FileEntry entry : deletes) {
      RowPredicate predicate = DeleteSql.getPredicate(entry);
      List<Alternative> alternatives =
          Lists.transform(
              listConjunctions(predicate.filter()), bounds -> new Alternative(bounds, entry));
      List<List<Comparison>> shapes =
          alternatives.stream().map(Alternative::getShape).distinct().toList();
      if (predicate.hasExactFilter() && shapes.size() == 1 && canJoin(shapes.getFirst())) {
        byShape.computeIfAbsent(shapes.getFirst(), _ -> new ArrayList<>()).addAll(alternatives);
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

  private static boolean canJoin(List<Comparison> shape) {
    return !shape.isEmpty()
        && shape.stream().map(Comparison::constantType).allMatch(JOINED_TYPES::contains);
  }

  /** Returns the disjunctive normal form; empty if it is too large or would test for NULL. */
  private static List<List<Bound>> listConjunctions(Filter filter) {
    return switch (filter) {
      case Filter.IsNull _ -> List.of();
      case Filter.Range range ->
          Stream.of(FilterSql.listBounds(range)).filter(bounds -> !bounds.isEmpty()).toList();
      case Filter.Or(var operands) -> {
        List<List<Bound>> union = new ArrayList<>();
        for (Filter operand : operands) {
          if (!union.addAll(listConjunctions(operand)) || union.size() > MAX_ALTERNATIVES) {
            yield List.of();
          }
        }
        yield union;
      }
      case Filter.And(var operands) -> {
        List<List<List<Bound>>> factors =
            operands.stream().map(PredicateDeletes::listConjunctions).toList();
        yield factors.stream().mapToLong(List::size).reduce(1, LongMath::saturatedMultiply)
                > MAX_ALTERNATIVES
            ? List.of()
            : Lists.cartesianProduct(factors).stream()
                .map(terms -> terms.stream().flatMap(List::stream).toList())
                .toList();
      }
    };
  }

  private static Join createJoin(List<Alternative> group, String alias) {
    List<Comparison> shape = group.getFirst().getShape();
    StringJoiner items = new StringJoiner(", ");
    StringJoiner conditions = new StringJoiner(" AND ");
    for (int i = 0; i < shape.size(); i++) {
      int index = i;
      Comparison comparison = shape.get(index);
      items.add(
          renderValues(
                  Lists.transform(group, delete -> delete.formatValue(index)),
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
  String renderClauses() {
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
                    DeleteSql.renderCondition(DeleteSql.getPredicate(entry)), entry.sequence()));
    return newestSequences.entrySet().stream()
        .map(match -> "WHEN " + match.getKey() + " THEN " + match.getValue())
        .collect(joining(" ", sql + " WHERE " + FileSet.SEQUENCE + " >= CASE ", " ELSE 0 END"));
  }
}
