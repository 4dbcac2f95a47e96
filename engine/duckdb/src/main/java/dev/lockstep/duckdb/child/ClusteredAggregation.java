package dev.lockstep.duckdb.child;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.HexFormat;
import java.util.Map;

/**
 * Turns off DuckDB's clustered aggregation, which can update a group at a wrong address and so lose
 * rows or crash. It has no setting, so this class makes {@code ClusteredAggrState::TryBuild} return
 * false, as it does for input without clusters. See
 * journal/bugs/duckdb-aggregate-missed-rows-once.md.
 */
@SuppressWarnings("restricted") // It changes native code.
final class ClusteredAggregation {
  /**
   * Describes {@code TryBuild} in one Linux library of duckdb_jdbc 2.0.0.1. It is not exported.
   *
   * @param offset its address minus that of {@code duckdb_open}, as {@code nm} prints them
   * @param expectedCode its first instructions, in hexadecimal
   * @param replacementCode the instructions of {@code return false}, in hexadecimal
   */
  private record Patch(long offset, String expectedCode, String replacementCode) {}

  private static final Map<String, Patch> PATCHES_BY_ARCHITECTURE =
      Map.of(
          "amd64",
          new Patch(
              0x1409b00 - 0xa01f50, "554889f54889d64889ca534883ec08488b0f4885c97445", "31c0c3"),
          "aarch64",
          new Patch(
              0xee8220 - 0x5b05a0,
              "fd7bbea9fd030091f35301a9f40301aae10302aae20303aa030040f9c30100b4",
              "00008052c0035fd6"));

  private static final long MAX_PAGE_BYTES = 64 << 10;
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int PROT_EXEC = 4;

  private ClusteredAggregation() {}

  /** Call it once, after DuckDB's library is loaded and while no instance is open. */
  static void disableClustering() {
    String architecture = System.getProperty("os.arch");
    Patch patch = PATCHES_BY_ARCHITECTURE.get(architecture);
    if (patch == null) {
      throw new LinkageError("DuckDB's library has no patch for architecture=" + architecture);
    }
    long address =
        SymbolLookup.loaderLookup().findOrThrow("duckdb_open").address() + patch.offset();
    MemorySegment expectedCode = parseCode(patch.expectedCode());
    MemorySegment code = MemorySegment.ofAddress(address).reinterpret(expectedCode.byteSize());
    if (code.mismatch(expectedCode) >= 0) {
      throw new LinkageError("DuckDB's library is not the build that has patch=" + patch);
    }
    // On AArch64, the kernel updates the instruction cache when the page becomes executable.
    setProtection(code, PROT_READ | PROT_WRITE);
    code.copyFrom(parseCode(patch.replacementCode()));
    setProtection(code, PROT_READ | PROT_EXEC);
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
