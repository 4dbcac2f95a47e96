package dev.lockstep.duckdb.child;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.Map;

/**
 * The addresses through which a loaded 64-bit ELF library calls the functions of other libraries.
 * The library must be linked for lazy binding, which leaves them writable. The layouts are those of
 * glibc's {@code elf.h} and {@code link.h}.
 */
@SuppressWarnings("restricted") // It reads the dynamic linker's structures.
final class ImportTable {
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final int RTLD_DL_LINKMAP = 2;
  private static final long DL_INFO_BYTES = 32;
  private static final long LINK_MAP_DYNAMIC_OFFSET = 16;
  private static final long DYNAMIC_ENTRY_BYTES = 16;
  private static final long RELOCATION_BYTES = 24;
  private static final long SYMBOL_BYTES = 24;
  private static final long DT_NULL = 0;
  private static final long DT_PLTRELSZ = 2;
  private static final long DT_STRTAB = 5;
  private static final long DT_SYMTAB = 6;
  private static final long DT_JMPREL = 23;

  private final long baseAddress;
  private final Map<Long, Long> valuesByTag = new HashMap<>();

  /** Opens the table of the library that defines {@code symbol}. */
  ImportTable(MemorySegment symbol) {
    long linkMap = findLinkMap(symbol);
    baseAddress = readLong(linkMap);
    for (long entry = readLong(linkMap + LINK_MAP_DYNAMIC_OFFSET);
        readLong(entry) != DT_NULL;
        entry += DYNAMIC_ENTRY_BYTES) {
      valuesByTag.put(readLong(entry), readLong(entry + Long.BYTES));
    }
  }

  /** Makes this library, and no other, call {@code replacement} for the function {@code name}. */
  void replaceFunction(String name, MemorySegment replacement) {
    long start = getValue(DT_JMPREL);
    for (long entry = start; entry < start + getValue(DT_PLTRELSZ); entry += RELOCATION_BYTES) {
      long symbolIndex = readLong(entry + Long.BYTES) >>> Integer.SIZE;
      int nameOffset = MEMORY.get(JAVA_INT, getValue(DT_SYMTAB) + symbolIndex * SYMBOL_BYTES);
      if (MEMORY.getString(getValue(DT_STRTAB) + nameOffset).equals(name)) {
        MEMORY.set(ADDRESS, baseAddress + readLong(entry), replacement);
        return;
      }
    }
    throw new LinkageError("the library does not import function=" + name);
  }

  private long getValue(long tag) {
    Long value = valuesByTag.get(tag);
    if (value == null) {
      throw new LinkageError("the library's dynamic section lacks tag=" + tag);
    }
    return value;
  }

  private static long readLong(long address) {
    return MEMORY.get(JAVA_LONG, address);
  }

  private static long findLinkMap(MemorySegment symbol) {
    Linker linker = Linker.nativeLinker();
    MethodHandle dladdr1 =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("dladdr1"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_INT));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment linkMap = arena.allocate(JAVA_LONG);
      MemorySegment info = arena.allocate(DL_INFO_BYTES, Long.BYTES);
      if ((int) dladdr1.invokeExact(symbol, info, linkMap, RTLD_DL_LINKMAP) != 0) {
        return linkMap.get(JAVA_LONG, 0);
      }
    } catch (Throwable e) {
      throw new LinkageError("cannot call dladdr1", e);
    }
    throw new LinkageError("no library defines symbol=" + symbol);
  }
}
