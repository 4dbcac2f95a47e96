package dev.lockstep.duckdb.child;

import static java.lang.foreign.ValueLayout.ADDRESS;

import dev.lockstep.duckdb.StoredValues;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;

/**
 * Gives text the type JSON without parsing or copying it. It calls two functions of DuckDB's C API
 * that the driver does not wrap.
 */
final class StoredJsonFunction {
  private static final Field TYPE_HANDLE =
      DriverInternals.getField(DuckDBLogicalType.class, "logicalTypeRef");
  private static final Field INPUT_HANDLE =
      DriverInternals.getField(DuckDBReadableVector.class, "vectorRef");
  private static final Field OUTPUT_HANDLE =
      DriverInternals.getField(DuckDBWritableVector.class, "vectorRef");
  private static final MethodHandle SET_ALIAS = findFunction("duckdb_logical_type_set_alias");
  private static final MethodHandle REFERENCE_VECTOR =
      findFunction("duckdb_vector_reference_vector");

  private StoredJsonFunction() {}

  static void registerFunction(Connection connection) throws SQLException {
    try (DuckDBLogicalType json = DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
        DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction();
        Arena arena = Arena.ofConfined()) {
      // DuckDB's JSON is VARCHAR with this alias.
      callFunction(SET_ALIAS, readHandle(TYPE_HANDLE, json), arena.allocateFrom("JSON"));
      builder
          .withName(StoredValues.JSON_FUNCTION_NAME)
          .withParameter(DuckDBColumnType.VARCHAR)
          .withReturnType(json)
          .withVectorizedFunction(StoredJsonFunction::referenceInput)
          .register(connection);
    }
  }

  private static void referenceInput(DuckDBDataChunkReader input, DuckDBWritableVector output) {
    callFunction(
        REFERENCE_VECTOR,
        readHandle(OUTPUT_HANDLE, output),
        readHandle(INPUT_HANDLE, input.vector(0)));
  }

  private static MemorySegment readHandle(Field field, Object target) {
    return MemorySegment.ofBuffer((ByteBuffer) DriverInternals.readField(field, target));
  }

  private static void callFunction(
      MethodHandle function, MemorySegment first, MemorySegment second) {
    try {
      function.invokeExact(first, second);
    } catch (Throwable e) {
      throw new LinkageError("cannot call function=" + function, e);
    }
  }

  @SuppressWarnings("restricted") // The driver has loaded DuckDB's library for this class loader.
  private static MethodHandle findFunction(String name) {
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
  }
}
