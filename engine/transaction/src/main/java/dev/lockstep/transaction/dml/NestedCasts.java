package dev.lockstep.transaction.dml;

import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.NestedConverter;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.sql.ListJson;
import dev.lockstep.sql.NestedSql;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.transaction.workspace.BoundTable;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Like {@link ExactCasts}, for nested types, whose casts in DuckDB also drop unknown fields. */
final class NestedCasts {
  private static final ColumnType TEXT = ColumnType.of(TypeKind.VARCHAR);

  private NestedCasts() {}

  /** Returns an expression that an ordinary cast to the type of {@code column} converts exactly. */
  static String renderCast(String value, boolean isComputed, Column column, BoundTable table) {
    if (ExactCasts.KEYWORD.matcher(value).matches()) {
      return value;
    }
    Optional<String> text = ExactCasts.findText(value);
    if (text.isPresent()) {
      return renderJson(text.get(), column, table);
    }
    // Inside a list, NULL has a type too.
    Column texts =
        column.withType(
            ColumnType.ofList(
                column
                    .type()
                    .mapScalars(
                        type ->
                            type.kind() == TypeKind.BLOB || type.kind() == TypeKind.JSON
                                ? type
                                : TEXT)));
    String textValue = SqlLiterals.cast("_v", texts.type());
    List<Column> leaves = LeafColumns.listLeaves(column);
    StringBuilder refusals = new StringBuilder();
    if (leaves.stream().anyMatch(leaf -> leaf.role() == Column.Role.STRUCT_PRESENCE)) {
      refusals.append(
          renderRefusal(
              "typeof(_v) NOT IN ('VARCHAR[]', 'JSON[]') AND cast_to_type(%s, _v) IS DISTINCT FROM _v"
                  .formatted(textValue),
              column,
              "_v[1]",
              column.type() + ": it has another field"));
    }
    List<Column> textLeaves = LeafColumns.listLeaves(texts);
    for (int index = 0; index < leaves.size(); index++) {
      Column scalar = leaves.get(index).withType(leaves.get(index).type().unwrapLists());
      if (scalar.role() == Column.Role.STRUCT_PRESENCE
          || !ValueLoss.affectsTypedValues(scalar.type())
          || (isComputed && ExactCasts.canRound(scalar))) {
        continue;
      }
      Column leaf = textLeaves.get(index);
      String elements =
          NestedSql.renderFlattening(
              NestedSql.renderLeaf(leaf, textValue), leaf.type().getListDepth());
      for (ValueLoss loss : ValueLoss.listLosses(scalar.type(), false)) {
        String lost =
            "list_filter(%s, lambda _t: %s)[1]"
                .formatted(elements, loss.condition().formatted("_t"));
        refusals.append(
            renderRefusal(
                lost + " IS NOT NULL", scalar, lost, scalar.type() + ": " + loss.reason()));
      }
    }
    return refusals.isEmpty()
        ? value
        : "list_transform([[(%s)]], lambda _v: CASE %sELSE %s END)[1]"
            .formatted(value, refusals, SqlLiterals.cast("_v[1]", column.type()));
  }

  private static String renderRefusal(
      String condition, Column column, String value, String problem) {
    return "WHEN %s THEN error(%s || left(%s::VARCHAR, 100) || %s) "
        .formatted(
            condition,
            SqlLiterals.quote(ExactCasts.ERROR_MARKER + "column '" + column.name() + "': '"),
            value,
            SqlLiterals.quote("' is not a valid " + problem));
  }

  /**
   * Reads a string as a load does. DuckDB's cast would take neither JSON's escapes nor its maps.
   */
  private static String renderJson(String json, Column column, BoundTable table) {
    List<Column> leaves = LeafColumns.listLeaves(column);
    @Nullable Object[] values = new Object[leaves.size()];
    try {
      new NestedConverter(new ValueConverter(table.schema(), InputOptions.DEFAULT), column)
          .convertValue(json, values, 0);
    } catch (InvalidInputException e) {
      throw e.withPosition("table " + table.name());
    }
    return NestedSql.renderValue(
        column,
        leaf -> {
          Object value = values[leaves.indexOf(leaf)];
          return leaf.type().isNested() && value instanceof byte[] list
              ? ListJson.renderParsing(
                  SqlLiterals.quote(ListJson.formatList(ByteString.copyFrom(list), leaf.type())),
                  leaf.type())
              : SqlLiterals.cast(SqlLiterals.render(value), leaf.type());
        });
  }
}
