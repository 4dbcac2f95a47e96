package dev.lockstep.duckdb.child;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The symbols of a 64-bit ELF file, including those that it does not export. The layouts are those
 * of glibc's {@code elf.h}.
 */
final class SymbolTable {
  /** Of the file header, and of each section header. */
  private static final int HEADER_BYTES = 64;

  private static final int E_SHOFF = 0x28;
  private static final int E_SHNUM = 0x3c;
  private static final int SH_TYPE = 4;
  private static final int SH_OFFSET = 24;
  private static final int SH_SIZE = 32;
  private static final int SH_LINK = 40;
  private static final int SHT_SYMTAB = 2;
  private static final int SYMBOL_BYTES = 24;
  private static final int ST_VALUE = 8;

  private final ByteBuffer symbols;
  private final byte[] names;

  private SymbolTable(ByteBuffer symbols, byte[] names) {
    this.symbols = symbols;
    this.names = names;
  }

  static SymbolTable readFile(Path library) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(library.toFile(), "r")) {
      ByteBuffer header = readRange(file, 0, HEADER_BYTES);
      ByteBuffer sections =
          readRange(file, header.getLong(E_SHOFF), (long) header.getShort(E_SHNUM) * HEADER_BYTES);
      for (int section = 0; section < sections.limit(); section += HEADER_BYTES) {
        if (sections.getInt(section + SH_TYPE) == SHT_SYMTAB) {
          int nameSection = sections.getInt(section + SH_LINK) * HEADER_BYTES;
          return new SymbolTable(
              readSection(file, sections, section),
              readSection(file, sections, nameSection).array());
        }
      }
    }
    throw new LinkageError("library=" + library + " has no symbol table");
  }

  /** Returns the addresses in the file of the symbols that start with {@code prefix}, by name. */
  Map<String, Long> findSymbols(String prefix) {
    byte[] expected = prefix.getBytes(US_ASCII);
    Map<String, Long> addressesByName = new HashMap<>();
    for (int symbol = 0; symbol < symbols.limit(); symbol += SYMBOL_BYTES) {
      int start = symbols.getInt(symbol);
      int end = Math.min(start + expected.length, names.length);
      if (Arrays.equals(names, start, end, expected, 0, expected.length)) {
        while (names[end] != 0) {
          end++;
        }
        addressesByName.put(
            new String(names, start, end - start, US_ASCII), symbols.getLong(symbol + ST_VALUE));
      }
    }
    return addressesByName;
  }

  private static ByteBuffer readSection(RandomAccessFile file, ByteBuffer sections, int section)
      throws IOException {
    return readRange(
        file, sections.getLong(section + SH_OFFSET), sections.getLong(section + SH_SIZE));
  }

  private static ByteBuffer readRange(RandomAccessFile file, long offset, long length)
      throws IOException {
    byte[] bytes = new byte[Math.toIntExact(length)];
    file.seek(offset);
    file.readFully(bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
  }
}
