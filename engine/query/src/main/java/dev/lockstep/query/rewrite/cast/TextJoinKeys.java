package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.ColumnNames;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps USING and NATURAL from matching a number with text that only rounds to it. They have no
 * operand to cast, so the side with the text gets a semi join, which adds no column or name.
 */
public final class TextJoinKeys {
  private static final List<String> SIDES = List.of("left", "right");

  /** The markers of the key's two sides in a probe, as {@link CommonTypeOperands} spells them. */
  public static final List<String> MARKERS =
      SIDES.stream().map(side -> CommonTypeOperands.MARKER_PREFIX + side).toList();

  /**
   * A key that is text on one side.
   *
   * @param sideIndex that side, as an index of {@link #MARKERS}
   * @param exactType the type that holds the text's value
   * @param scale that of the other side
   */
  public record TextKey(int sideIndex, String exactType, int scale) {}

  private final Execution execution;
  private final ObjectNode query;
  private final Function<String, Optional<TextKey>> inspector;
  private int conditionCount;

  private TextJoinKeys(
      Execution execution, String sql, Function<String, Optional<TextKey>> inspector) {
    this.execution = execution;
    this.query = Ast.parse(execution, sql);
    this.inspector = inspector;
  }

  /**
   * Returns {@code sql} with a condition on each text key.
   *
   * @param names the normalized names of the keys that can be text
   * @param inspector reads the types of a probe of one key
   */
  public static String guardKeys(
      Execution execution,
      String sql,
      Set<String> names,
      Function<String, Optional<TextKey>> inspector) {
    TextJoinKeys keys = new TextJoinKeys(execution, sql, inspector);
    Runnable nameRestorer = ColumnNames.recordNames(execution, keys.query);
    for (ObjectNode join : Ast.listNodes(keys.query)) {
      names.stream()
          .filter(name -> mayHaveKey(join, name))
          .forEach(name -> keys.guardKey(join, name));
    }
    nameRestorer.run();
    return keys.conditionCount == 0 ? sql : Ast.formatQuery(execution, keys.query);
  }

  private static boolean mayHaveKey(JsonNode join, String name) {
    return Ast.getText(join, "ref_type").equals("NATURAL")
        || Ast.getTexts(join.path("using_columns")).stream()
            .anyMatch(key -> Identifiers.normalize(key).equals(name));
  }

  private void guardKey(ObjectNode join, String name) {
    String column = Identifiers.quote(name);
    Runnable restorer = Ast.saveNodes(List.of(join));
    for (int index = 0; index < SIDES.size(); index++) {
      addCondition(
          join,
          SIDES.get(index),
          "CASE WHEN '%s' = '' THEN NULL ELSE %s END IS NULL"
              .formatted(MARKERS.get(index), column));
    }
    Optional<TextKey> found = inspector.apply(Ast.formatQuery(execution, query));
    restorer.run();
    conditionCount -= SIDES.size();
    found.ifPresent(
        key -> {
          String side = SIDES.get(key.sideIndex);
          // A row without a match can be dropped, unless the join returns it.
          boolean keepsRows =
              Ast.getText(join, "join_type").matches(side.equals("left") ? "LEFT|ANTI" : "RIGHT");
          String message =
              "the join would round a value of the text column %s to the number of its other side; join with ON"
                  .formatted(column);
          addCondition(
              join,
              side,
              "CASE WHEN round(%1$s, %2$d) <> %1$s THEN %3$s ELSE true END"
                  .formatted(
                      "TRY_CAST(%s AS %s)".formatted(column, key.exactType),
                      key.scale,
                      keepsRows ? "error(%s)".formatted(SqlLiterals.quote(message)) : "false"));
        });
  }

  private void addCondition(ObjectNode join, String side, String condition) {
    String alias = ErrorTranslator.INTERNAL_PREFIX + "key_" + conditionCount++;
    ObjectNode semiJoin =
        Ast.parse(
                execution,
                "FROM t SEMI JOIN (SELECT 1 AS %1$s) AS %1$s ON %2$s".formatted(alias, condition))
            .withObject("from_table");
    join.set(side, semiJoin.set("left", join.path(side)));
  }
}
