package dev.lockstep.query.bind;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.SlotAnalysis;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.query.sql.template.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement or one of its views, within a {@link ResolvedStatement}. Its analysis may respell its
 * keywords and values.
 */
final class ResolvedQuery {
  /** What a scan of the template reads. */
  sealed interface Source {
    /** The table at {@code index} of {@link ResolvedStatement#tables}. */
    record BaseTable(int index) implements Source {}

    /** {@code relationCount} includes the view itself, and everything inside it. */
    record View(
        TableName name, @Nullable ViewSignature signature, ResolvedQuery query, int relationCount)
        implements Source {}

    /** A view of the information schema, or the description of a relation. */
    record Catalog(TableName name) implements Source {}

    /** One of the {@link ExposedRelations}. */
    record Exposed() implements Source {}

    /** An invalid source in a CTE that the statement never reads. */
    record Missing() implements Source {}
  }

  /** The position in {@link ResolvedStatement#queries}. */
  final int index;

  final StatementParser.Parsed parsed;

  /** Where {@link ResolvedStatement#values} has the first variable of the parsed template. */
  final int firstValueIndex;

  final List<Source> sources = new ArrayList<>();
  Template template;
  Arguments arguments;

  ResolvedQuery(
      int index, StatementParser.Parsed parsed, Arguments arguments, int firstValueIndex) {
    this.index = index;
    this.parsed = parsed;
    this.template = parsed.template();
    this.arguments = arguments;
    this.firstValueIndex = firstValueIndex;
  }

  /** Returns the index of each variable in {@link ResolvedStatement#values}. */
  Map<Variable, Integer> indexVariables() {
    Map<Variable, Integer> indexes = new HashMap<>();
    for (SlotAnalysis.Use use : parsed.template().slots().getUses()) {
      indexes.put(use.variable(), firstValueIndex + indexes.size());
    }
    return indexes;
  }
}
