package dev.lockstep.duckdb.child;

import com.google.common.collect.Iterables;
import dev.lockstep.sql.TextFunction;
import dev.lockstep.sql.json.JsonFunction;
import dev.lockstep.sql.numeric.NumericFunction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** Defines each {@link TextFunction}, and the macros that rewrites call, in a DuckDB instance. */
public final class DialectFunctions {
  /** A macro has an overload for a list, which a syntax tree cannot tell from a scalar. */
  private static final String MACROS =
      """
      CREATE MACRO lockstep_limit_quantiles
        (fractions DOUBLE, estimate, maximum) AS
          if(estimate > maximum, cast_to_type(maximum, estimate), estimate),
        (fractions DOUBLE[], estimate, maximum) AS
          list_transform(estimate, lambda lockstep_item:
            if(lockstep_item > maximum, cast_to_type(maximum, lockstep_item), lockstep_item))
      """;

  private DialectFunctions() {}

  public static void registerFunctions(Connection connection) throws SQLException {
    Jdbc.execute(connection, MACROS);
    for (TextFunction function :
        Iterables.<TextFunction>concat(
            List.of(NumericFunction.values()), List.of(JsonFunction.values()))) {
      try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
        for (int index = 0; index < function.getArgumentCount(); index++) {
          builder.withParameter(DuckDBColumnType.VARCHAR);
        }
        builder
            .withName(function.getSqlName())
            .withReturnType(DuckDBColumnType.VARCHAR)
            .withVectorizedFunction((input, output) -> evaluateChunk(function, input, output))
            .register(connection);
      }
    }
  }

  private static void evaluateChunk(
      TextFunction function, DuckDBDataChunkReader input, DuckDBWritableVector output) {
    String[] arguments = new String[function.getArgumentCount()];
    @Nullable String[] results = new String[Math.toIntExact(input.rowCount())];
    for (int row = 0; row < results.length; row++) {
      int index = 0;
      for (; index < arguments.length && !input.vector(index).isNull(row); index++) {
        arguments[index] = input.vector(index).getString(row);
      }
      results[row] = index == arguments.length ? function.applyToText(arguments) : null;
    }
    output.setStrings(0, results);
  }
}
