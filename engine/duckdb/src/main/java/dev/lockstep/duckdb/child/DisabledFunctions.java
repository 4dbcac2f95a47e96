package dev.lockstep.duckdb.child;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Turns off DuckDB's defective fast paths that have no setting. Each is behind a function that may
 * return false for any input, so this class makes that function always do so.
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
  /**
   * Describes one Linux library of duckdb_jdbc 2.0.0.1. Addresses are as {@code nm} prints them.
   *
   * @param anchorAddress the address of {@code duckdb_open}; {@code functions} are not exported
   * @param replacementCode the instructions of {@code return false}, in hexadecimal
   */
  private record Library(
      long anchorAddress, String replacementCode, List<NativeFunction> functions) {}

  /** Has the function's first instructions, in hexadecimal, as {@code expectedCode}. */
  private record NativeFunction(String name, long address, String expectedCode) {}

  private static final Map<String, Library> LIBRARIES_BY_ARCHITECTURE =
      Map.of(
          "amd64",
          new Library(
              0xa01f50,
              "31c0c3",
              List.of(
                  new NativeFunction(
                      "TryBuild", 0x1409b00, "554889f54889d64889ca534883ec08488b0f4885c97445"),
                  new NativeFunction(
                      "TryExecuteDictionaryExpression",
                      0x187b310,
                      "415741564155415455534881ecf800000080bfd800000000"))),
          "aarch64",
          new Library(
              0x5b05a0,
              "00008052c0035fd6",
              List.of(
                  new NativeFunction(
                      "TryBuild",
                      0xee8220,
                      "fd7bbea9fd030091f35301a9f40301aae10302aae20303aa030040f9c30100b4"),
                  new NativeFunction(
                      "TryExecuteDictionaryExpression",
                      0x1316e24,
                      "fd7baba9fd030091f35301a9f30300aaf96b04a90060433900030036"))));

  private static final long MAX_PAGE_BYTES = 64 << 10;
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int PROT_EXEC = 4;

  private DisabledFunctions() {}

  /** Call it once, after DuckDB's library is loaded and while no instance is open. */
  static void patchLibrary() {
    String architecture = System.getProperty("os.arch");
    Library library = LIBRARIES_BY_ARCHITECTURE.get(architecture);
    if (library == null) {
      throw new LinkageError("DuckDB's library has no patch for architecture=" + architecture);
    }
    long baseAddress =
        SymbolLookup.loaderLookup().findOrThrow("duckdb_open").address() - library.anchorAddress();
    for (NativeFunction function : library.functions()) {
      MemorySegment expectedCode = parseCode(function.expectedCode());
      MemorySegment code =
          MemorySegment.ofAddress(baseAddress + function.address())
              .reinterpret(expectedCode.byteSize());
      if (code.mismatch(expectedCode) >= 0) {
        throw new LinkageError("DuckDB's library is not the build that has function=" + function);
      }
      // On AArch64, the kernel updates the instruction cache when the page becomes executable.
      setProtection(code, PROT_READ | PROT_WRITE);
      code.copyFrom(parseCode(library.replacementCode()));
      setProtection(code, PROT_READ | PROT_EXEC);
    }
  }

  private static MemorySegment parseCode(String hexadecimal) {
    return MemorySegment.ofArray(HexFormat.of().parseHex(hexadecimal));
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
