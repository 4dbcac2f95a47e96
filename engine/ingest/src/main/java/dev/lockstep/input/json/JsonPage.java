package dev.lockstep.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import com.google.common.io.CountingOutputStream;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.input.value.AsciiValues;
import dev.lockstep.input.value.JsonText;
import dev.lockstep.input.value.NestedConverter;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The untyped values of consecutive JSON rows, in input order. Numbers and strings, which are most
 * values, take no object.
 */
final class JsonPage {

  /** The slot is the value. */
  private static final byte INTEGER = 0;

  /** The slot holds an offset in {@link #text}, and in its low half a length. */
  private static final byte STRING = 1;

  /** A {@link JsonText} number, stored like an {@link #STRING}. */
  private static final byte NUMBER_TEXT = 2;

  /** The slot is an index in {@link #objects}. */
  private static final byte OBJECT = 3;

  private static final byte NULL = 4;

  /** The slot is 1 for true. */
  private static final byte BOOLEAN = 5;

  private static final int MICROS_TEXT_LENGTH = "2027-01-07T12:30:00.123456".length();

  // Many small pages, because one growing array would be copied again and again.
  private static final int MIN_VALUE_CAPACITY = 128;
  private static final int MAX_VALUE_CAPACITY = 1_024;
  private static final int MAX_TEXT_BYTES = 64 << 10;

  /** Consecutive rows with the same names. */
  static final class Run {
    private final List<String> names;
    private final int fieldCount;
    private final int firstValueIndex;
    private int rowCount;

    private Run(List<String> names, int firstValueIndex) {
      this.names = names;
      this.fieldCount = names.size();
      this.firstValueIndex = firstValueIndex;
    }

    List<String> getNames() {
      return names;
    }

    int getRowCount() {
      return rowCount;
    }

    Run sliceRows(int firstRowIndex, int count) {
      Run slice = new Run(names, getValueIndex(firstRowIndex, 0));
      slice.rowCount = count;
      return slice;
    }

    int getValueIndex(int rowIndex, int fieldIndex) {
      return firstValueIndex + rowIndex * fieldCount + fieldIndex;
    }
  }

  private final List<Run> runs = new ArrayList<>();
  private final List<@Nullable Object> objects = new ArrayList<>();
  private byte[] kinds;
  private long[] slots;
  private byte[] text;
  private int valueCount;
  private int textSize;

  JsonPage() {
    this(MIN_VALUE_CAPACITY, MIN_VALUE_CAPACITY);
  }

  private JsonPage(int valueCapacity, int textCapacity) {
    this.kinds = new byte[valueCapacity];
    this.slots = new long[valueCapacity];
    this.text = new byte[textCapacity];
  }

  int getValueCount() {
    return valueCount;
  }

  int getTextSize() {
    return textSize;
  }

  List<Run> getRuns() {
    return runs;
  }

  /** Returns whether another row like the last one belongs in the next page. */
  boolean isFull() {
    return !runs.isEmpty()
        && (valueCount + runs.getLast().fieldCount > slots.length || textSize >= MAX_TEXT_BYTES);
  }

  /** Returns an empty page with room for more rows like those of this one. */
  JsonPage createSuccessor() {
    int valueCapacity = Math.min(MAX_VALUE_CAPACITY, 2 * slots.length);
    long textBytes = (long) textSize * valueCapacity / slots.length;
    return new JsonPage(valueCapacity, (int) Math.min(MAX_TEXT_BYTES, textBytes + textBytes / 8));
  }

  /** Ends a row, whose values have just been added. */
  @SuppressWarnings("ReferenceEquality") // The parser shares one list between such rows.
  void finishRow(List<String> names) {
    if (runs.isEmpty() || runs.getLast().names != names) {
      runs.add(new Run(names, valueCount - names.size()));
    }
    runs.getLast().rowCount++;
  }

  /** Drops the values of an unfinished row. */
  void truncateValues(int keptValueCount, int keptTextSize) {
    valueCount = keptValueCount;
    textSize = keptTextSize;
  }

  void addNull() {
    addSlot(NULL, 0);
  }

  void addBoolean(boolean value) {
    addSlot(BOOLEAN, value ? 1 : 0);
  }

  void addInteger(long value) {
    addSlot(INTEGER, value);
  }

  /** Adds well-formed UTF-8. */
  void addString(byte[] source, int offset, int length) {
    addText(STRING, source, offset, length);
  }

  void addNumberText(byte[] source, int offset, int length) {
    addText(NUMBER_TEXT, source, offset, length);
  }

  private void addText(byte kind, byte[] source, int offset, int length) {
    reserveText(length);
    System.arraycopy(source, offset, text, textSize, length);
    addTextSlot(kind, length);
  }

  private void reserveText(int length) {
    if (length > text.length - textSize) {
      // A request is charged the size of its text, and a page's last row usually overflows it.
      int increase = Math.max(text.length, MAX_TEXT_BYTES) / 8;
      int capacity = text.length + Math.min(text.length, increase);
      text = Arrays.copyOf(text, Math.max(textSize + length, capacity));
    }
  }

  private void addTextSlot(byte kind, int length) {
    addSlot(kind, ((long) textSize << Integer.SIZE) | length);
    textSize += length;
  }

  /** Adds the value that starts at the current token. */
  void addValue(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      addInteger(parser.getLongValue());
    } else if (token == JsonToken.VALUE_NULL) {
      addNull();
    } else if (token.isBoolean()) {
      addBoolean(token == JsonToken.VALUE_TRUE);
    } else if (!tryAddText(parser, token)) {
      addSlot(OBJECT, objects.size());
      objects.add(JsonText.parseValue(parser));
    }
  }

  private boolean tryAddText(JsonParser parser, JsonToken token) throws IOException {
    boolean isString = token == JsonToken.VALUE_STRING;
    if (!isString && token != JsonToken.VALUE_NUMBER_FLOAT) {
      return false;
    }
    if (isString && parser.getTextLength() > MAX_TEXT_BYTES) {
      return tryAddLongString(parser);
    }
    char[] characters = parser.getTextCharacters();
    int offset = parser.getTextOffset();
    int length = parser.getTextLength();
    reserveText(length);
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      allBits |= characters[offset + i];
      text[textSize + i] = (byte) characters[offset + i];
    }
    if (isString ? allBits > Byte.MAX_VALUE : !Character.isDigit(characters[offset + length - 1])) {
      return false;
    }
    addTextSlot(isString ? STRING : NUMBER_TEXT, length);
    return true;
  }

  /**
   * Encodes the parser's segments directly, because an array or a String of them would take up to
   * five more bytes for each character. Returns false for an unpaired surrogate.
   */
  private boolean tryAddLongString(JsonParser parser) throws IOException {
    CountingOutputStream counter = new CountingOutputStream(OutputStream.nullOutputStream());
    try {
      writeUtf8(parser, counter);
    } catch (CharacterCodingException _) {
      return false;
    }
    int length = Math.toIntExact(counter.getCount());
    reserveText(length);
    writeUtf8(parser, new ByteBufferBackedOutputStream(ByteBuffer.wrap(text, textSize, length)));
    addTextSlot(STRING, length);
    return true;
  }

  private static void writeUtf8(JsonParser parser, OutputStream output) throws IOException {
    try (Writer writer = new OutputStreamWriter(output, UTF_8.newEncoder())) {
      var _ = parser.getText(writer);
    }
  }

  private void addSlot(byte kind, long slot) {
    if (valueCount == slots.length) {
      kinds = Arrays.copyOf(kinds, 2 * valueCount);
      slots = Arrays.copyOf(slots, 2 * valueCount);
    }
    kinds[valueCount] = kind;
    slots[valueCount++] = slot;
  }

  /** Returns what {@link JsonText#parseValue} returns for the same input. */
  @Nullable Object getValue(int index) {
    return switch (kinds[index]) {
      case INTEGER -> slots[index];
      case BOOLEAN -> slots[index] == 1;
      case STRING -> getText(index);
      case NUMBER_TEXT -> new JsonText(getText(index));
      case OBJECT -> objects.get((int) slots[index]);
      default -> null;
    };
  }

  /** Adds the values of one field of {@code run} to {@code target}. */
  void copyField(Run run, int fieldIndex, ValueConverter converter, ColumnBuffer target) {
    Column column = target.getColumn();
    TypeKind type = column.type().kind();
    if (type == TypeKind.BIGINT && tryCopyIntegers(run, fieldIndex, target)) {
      return;
    }
    boolean isTimestampKey = converter.isTimestampKey(column);
    boolean appliesTimeZone = converter.appliesTimeZone(column);
    for (int rowIndex = 0; rowIndex < run.rowCount; rowIndex++) {
      int index = run.getValueIndex(rowIndex, fieldIndex);
      boolean mayBeInexactKey = isTimestampKey && (int) slots[index] > MICROS_TEXT_LENGTH;
      if (mayBeInexactKey || appliesTimeZone || !tryCopyValue(index, type, target)) {
        Object value = getValue(index);
        target.addObject(value == null ? null : converter.convertValue(value, column));
      }
    }
  }

  private boolean tryCopyIntegers(Run run, int fieldIndex, ColumnBuffer target) {
    int start = run.getValueIndex(0, fieldIndex);
    int end = run.getValueIndex(run.rowCount, 0);
    for (int index = start; index < end; index += run.fieldCount) {
      if (kinds[index] != INTEGER) {
        return false;
      }
    }
    for (int index = start; index < end; index += run.fieldCount) {
      target.addLong(slots[index]);
    }
    return true;
  }

  void copyNestedField(
      Run run, int fieldIndex, NestedConverter converter, List<ColumnBuffer> leaves) {
    @Nullable Object[] values = new Object[leaves.size()];
    for (int rowIndex = 0; rowIndex < run.rowCount; rowIndex++) {
      converter.convertValue(getValue(run.getValueIndex(rowIndex, fieldIndex)), values, 0);
      for (int leaf = 0; leaf < values.length; leaf++) {
        leaves.get(leaf).addObject(values[leaf]);
      }
    }
  }

  /** Copies the common pairs of JSON and column type without an object. */
  private boolean tryCopyValue(int index, TypeKind type, ColumnBuffer target) {
    byte kind = kinds[index];
    long slot = slots[index];
    int start = getTextOffset(index);
    int end = start + (int) slot;
    return switch (type) {
      case BIGINT -> addLongIf(kind == INTEGER, slot, target);
      case INTEGER -> addLongIf(kind == INTEGER && slot == (int) slot, slot, target);
      case SMALLINT -> addLongIf(kind == INTEGER && slot == (short) slot, slot, target);
      case BOOLEAN -> addLongIf(kind == BOOLEAN, slot, target);
      case DOUBLE -> kind == NUMBER_TEXT && AsciiValues.tryAddNumber(text, start, end, target);
      case DECIMAL ->
          (kind == NUMBER_TEXT || kind == STRING)
              && AsciiValues.tryAddNumber(text, start, end, target);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          kind == STRING && AsciiValues.tryAddTemporal(text, start, end, target);
      case VARCHAR -> {
        if (kind == STRING) {
          target.addBytes(text, start, end - start);
        }
        yield kind == STRING;
      }
      default -> false;
    };
  }

  private static boolean addLongIf(boolean condition, long value, ColumnBuffer target) {
    if (condition) {
      target.addLong(value);
    }
    return condition;
  }

  void addToFingerprint(Run run, RowFingerprint target) {
    int[] fieldIndexes = target.selectNames(run.names);
    for (int rowIndex = 0; rowIndex < run.rowCount; rowIndex++) {
      int firstIndex = run.getValueIndex(rowIndex, 0);
      for (int fieldIndex : fieldIndexes) {
        int index = firstIndex + fieldIndex;
        byte kind = kinds[index];
        if (kind == INTEGER) {
          target.addLongField(fieldIndex, slots[index]);
        } else if (kind == STRING || kind == NUMBER_TEXT) {
          target.addTextField(
              fieldIndex, kind == NUMBER_TEXT, text, getTextOffset(index), (int) slots[index]);
        } else if (kind != NULL) {
          target.writeName(fieldIndex);
          target.writeValue(requireNonNull(getValue(index)));
        }
      }
      target.finishRow();
    }
  }

  private String getText(int index) {
    return new String(text, getTextOffset(index), (int) slots[index], UTF_8);
  }

  private int getTextOffset(int index) {
    return (int) (slots[index] >>> Integer.SIZE);
  }
}
