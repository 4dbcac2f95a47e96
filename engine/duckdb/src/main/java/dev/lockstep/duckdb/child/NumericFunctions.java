package dev.lockstep.duckdb.child;

import dev.lockstep.sql.numeric.NumericFunction;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** Defines each {@link NumericFunction} in a DuckDB instance. */
public final class NumericFunctions {
  private NumericFunctions() {}

  public static void registerFunctions(Connection connection) throws SQLException {
    for (NumericFunction function : NumericFunction.values()) {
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
      NumericFunction function, DuckDBDataChunkReader input, DuckDBWritableVector output) {
    BigDecimal[] arguments = new BigDecimal[function.getArgumentCount()];
    @Nullable String[] results = new String[Math.toIntExact(input.rowCount())];
    DuckDBReadableVector first = input.vector(0);
    DuckDBReadableVector last = input.vector(arguments.length - 1);
    for (int row = 0; row < results.length; row++) {
      if (!first.isNull(row) && !last.isNull(row)) {
        for (int index = 0; index < arguments.length; index++) {
          arguments[index] = NumericFunction.parseArgument(input.vector(index).getString(row));
        }
        BigDecimal result = function.apply(arguments);
        results[row] = result.toPlainString();
      }
    }
    output.setStrings(0, results);
  }
}
