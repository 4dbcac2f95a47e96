package dev.lockstep.duckdb.child;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Keeps the nonce and the tag of each spilled block in memory. DuckDB stores them beside the block,
 * so after a lost write the slot's previous block would authenticate. It has no interface for its
 * file I/O, so this class replaces its {@code pread} and {@code pwrite}. See
 * journal/bugs/lost-spill-write.md. Thread-safe.
 */
@SuppressWarnings("restricted") // It is called from native code, with native buffers.
final class SpillTags {
  /** DuckDB transfers the nonce and the tag of a block in one call of their own. */
  private static final int HEADER_BYTES = 32;

  /** The files with reused slots. A block of another size gets a new file. */
  private static final Pattern SPILL_FILE_NAME = Pattern.compile("duckdb_temp_.*storage_.*");

  private static final Linker LINKER = Linker.nativeLinker();
  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle PREAD = findTransfer("pread");
  private static final MethodHandle PWRITE = findTransfer("pwrite");

  // Guarded by this.
  private final Map<Path, Map<Long, byte[]>> headersByFileAndOffset = new HashMap<>();

  private SpillTags() {}

  /** Call it once, after DuckDB's library is loaded and before any statement runs. */
  static void interceptFileAccess() {
    SpillTags tags = new SpillTags();
    ImportTable imports = new ImportTable(SymbolLookup.loaderLookup().findOrThrow("duckdb_open"));
    imports.replaceFunction("pread", tags.createUpcall("readBytes"));
    imports.replaceFunction("pwrite", tags.createUpcall("writeBytes"));
  }

  private static MethodHandle findTransfer(String name) {
    return LINKER.downcallHandle(LINKER.defaultLookup().findOrThrow(name), TRANSFER);
  }

  private MemorySegment createUpcall(String methodName) {
    try {
      return LINKER.upcallStub(
          MethodHandles.lookup().bind(this, methodName, TRANSFER.toMethodType()),
          TRANSFER,
          Arena.global());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot bind method=" + methodName, e);
    }
  }

  long writeBytes(int descriptor, long address, long length, long offset) throws Throwable {
    if (length == HEADER_BYTES) {
      findSpillFile(descriptor)
          .ifPresent(file -> putHeader(file, offset, wrapHeader(address).toArray(JAVA_BYTE)));
    }
    return (long) PWRITE.invokeExact(descriptor, address, length, offset);
  }

  long readBytes(int descriptor, long address, long length, long offset) throws Throwable {
    Optional<Path> file = length == HEADER_BYTES ? findSpillFile(descriptor) : Optional.empty();
    if (file.isEmpty()) {
      return (long) PREAD.invokeExact(descriptor, address, length, offset);
    }
    wrapHeader(address).copyFrom(MemorySegment.ofArray(getHeader(file.get(), offset)));
    return length;
  }

  private static MemorySegment wrapHeader(long address) {
    return MemorySegment.ofAddress(address).reinterpret(HEADER_BYTES);
  }

  private static Optional<Path> findSpillFile(int descriptor) throws IOException {
    return Optional.of(Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor)))
        .filter(file -> SPILL_FILE_NAME.matcher(String.valueOf(file.getFileName())).matches());
  }

  private synchronized void putHeader(Path file, long offset, byte[] header) {
    if (!headersByFileAndOffset.containsKey(file)) {
      headersByFileAndOffset.keySet().removeIf(Files::notExists);
    }
    headersByFileAndOffset.computeIfAbsent(file, _ -> new HashMap<>()).put(offset, header);
  }

  /** A slot that was never written gets zeros, with which no block authenticates. */
  private synchronized byte[] getHeader(Path file, long offset) {
    return headersByFileAndOffset
        .getOrDefault(file, Map.of())
        .getOrDefault(offset, new byte[HEADER_BYTES]);
  }
}
