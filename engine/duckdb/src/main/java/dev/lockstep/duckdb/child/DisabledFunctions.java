package dev.lockstep.duckdb.child;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Turns off DuckDB's defective fast paths that have no setting. Each is behind a function that may
 * return false for any input, so this class makes that function always do so. It finds them by
 * name, in the symbol table of the loaded library.
 *
 * <ul>
 *   <li>{@code ClusteredAggrState::TryBuild} can update a group at a wrong address. See
 *       journal/bugs/duckdb-aggregate-missed-rows-once.md.
 *   <li>{@code ExecuteFunctionState::TryExecuteDictionaryExpression} reads past the end of an
 *       argument such as {@code coalesce(1, 0)}. See
 *       journal/bugs/dictionary-beside-constant-expression.md.
 * </ul>
 */
@SuppressWarnings("restricted") // It changes native code.
final class DisabledFunctions {
  /** The mangled names, without their parameter types. */
  private static final List<String> SYMBOL_PREFIXES =
      List.of(
          "_ZN6duckdb18ClusteredAggrState8TryBuildE",
          "_ZN6duckdb20ExecuteFunctionState30TryExecuteDictionaryExpressionE");

  /** The instructions of {@code return false}, in hexadecimal. */
  private static final Map<String, String> REPLACEMENTS_BY_ARCHITECTURE =
      Map.of("amd64", "31c0c3", "aarch64", "00008052c0035fd6");

  /** An exported function, whose address gives that of the library. */
  private static final String ANCHOR_SYMBOL = "duckdb_open";

  private static final long MAX_PAGE_BYTES = 64 << 10;
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int PROT_EXEC = 4;

  private DisabledFunctions() {}

  /** Call it once, after the file {@code library} is loaded and while no instance is open. */
  static void patchLibrary(Path library) throws IOException {
    String architecture = System.getProperty("os.arch");
    String instructions = REPLACEMENTS_BY_ARCHITECTURE.get(architecture);
    if (instructions == null) {
      throw new LinkageError("DuckDB's library has no patch for architecture=" + architecture);
    }
    MemorySegment replacement = MemorySegment.ofArray(HexFormat.of().parseHex(instructions));
    SymbolTable symbols = SymbolTable.readFile(library);
    long baseAddress =
        SymbolLookup.loaderLookup().findOrThrow(ANCHOR_SYMBOL).address()
            - requireNonNull(symbols.findSymbols(ANCHOR_SYMBOL).get(ANCHOR_SYMBOL));
    for (String prefix : SYMBOL_PREFIXES) {
      MemorySegment code =
          MemorySegment.ofAddress(baseAddress + findFunction(symbols, prefix))
              .reinterpret(replacement.byteSize());
      // On AArch64, the kernel updates the instruction cache when the page becomes executable.
      setProtection(code, PROT_READ | PROT_WRITE);
      code.copyFrom(replacement);
      setProtection(code, PROT_READ | PROT_EXEC);
    }
  }

  /**
   * A second symbol is an overload or a clone by the compiler, which callers could reach without
   * the patch. Only the function itself jumps to its {@code .cold} part.
   */
  private static long findFunction(SymbolTable symbols, String prefix) {
    Map<String, Long> addresses =
        Maps.filterKeys(symbols.findSymbols(prefix), name -> !name.endsWith(".cold"));
    if (addresses.size() != 1) {
      throw new LinkageError(
          "DuckDB's library must have one function with prefix=%s, but has symbols=%s"
              .formatted(prefix, addresses.keySet()));
    }
    return Iterables.getOnlyElement(addresses.values());
  }

  private static void setProtection(MemorySegment code, int protection) {
    Linker linker = Linker.nativeLinker();
    MethodHandle mprotect =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("mprotect"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    long start = code.address() & -MAX_PAGE_BYTES;
    int result;
    try {
      result =
          (int) mprotect.invokeExact(start, code.address() + code.byteSize() - start, protection);
    } catch (Throwable e) {
      throw new LinkageError("cannot call mprotect", e);
    }
    if (result != 0) {
      throw new LinkageError("mprotect failed for DuckDB's code: protection=" + protection);
    }
  }
}
