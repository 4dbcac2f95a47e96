package dev.lockstep.input.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.input.value.AsciiValues;
import dev.lockstep.input.value.JsonText;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.ColumnBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The untyped values of consecutive JSON rows, in input order. Integers and ASCII strings, which
 * are most values, take no object.
 */
final class JsonPage implements RowFingerprint.Values {

  /** The slot is the value. */
  private static final byte INTEGER = 0;

  /** The slot holds an offset in {@link #text}, and in its low half a length. */
  private static final byte ASCII_STRING = 1;

  /** A {@link JsonText} number, stored like an {@link #ASCII_STRING}. */
  private static final byte NUMBER_TEXT = 2;

  /** The slot is an index in {@link #objects}. */
  private static final byte OBJECT = 3;

  private static final byte NULL = 4;

  /** The slot is 1 for true. */
  private static final byte BOOLEAN = 5;

  private static final int MICROS_TEXT_LENGTH = "2027-01-07T12:30:00.123456".length();

  private final List<List<String>> namesByRow = new ArrayList<>();
  private final List<@Nullable Object> objects = new ArrayList<>();
  private byte[] kinds;
  private long[] slots;
  private byte[] text;
  private int valueCount;
  private int textSize;

  JsonPage(int valueCapacity, int textCapacity) {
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

  List<List<String>> getNamesByRow() {
    return namesByRow;
  }

  /** Adds the value that starts at the current token. */
  void addValue(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      addSlot(INTEGER, parser.getLongValue());
    } else if (token == JsonToken.VALUE_NULL) {
      addSlot(NULL, 0);
    } else if (token.isBoolean()) {
      addSlot(BOOLEAN, token == JsonToken.VALUE_TRUE ? 1 : 0);
    } else if (!tryAddText(parser, token)) {
      addSlot(OBJECT, objects.size());
      objects.add(JsonRowParser.parseValue(parser));
    }
  }

  private boolean tryAddText(JsonParser parser, JsonToken token) throws IOException {
    boolean isString = token == JsonToken.VALUE_STRING;
    if (!isString && token != JsonToken.VALUE_NUMBER_FLOAT) {
      return false;
    }
    char[] characters = parser.getTextCharacters();
    int offset = parser.getTextOffset();
    int length = parser.getTextLength();
    if (length > text.length - textSize) {
      text = Arrays.copyOf(text, Math.max(textSize + length, 2 * text.length));
    }
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      allBits |= characters[offset + i];
      text[textSize + i] = (byte) characters[offset + i];
    }
    if (isString ? allBits > Byte.MAX_VALUE : !Character.isDigit(characters[offset + length - 1])) {
      return false;
    }
    addSlot(isString ? ASCII_STRING : NUMBER_TEXT, ((long) textSize << Integer.SIZE) | length);
    textSize += length;
    return true;
  }

  private void addSlot(byte kind, long slot) {
    if (valueCount == slots.length) {
      kinds = Arrays.copyOf(kinds, 2 * valueCount);
      slots = Arrays.copyOf(slots, 2 * valueCount);
    }
    kinds[valueCount] = kind;
    slots[valueCount++] = slot;
  }

  /** Returns what {@link JsonRowParser#parseValue} returns for the same input. */
  @Nullable Object getValue(int index) {
    return switch (kinds[index]) {
      case INTEGER -> slots[index];
      case BOOLEAN -> slots[index] == 1;
      case ASCII_STRING -> getText(index);
      case NUMBER_TEXT -> new JsonText(getText(index));
      case OBJECT -> objects.get((int) slots[index]);
      default -> null;
    };
  }

  void copyValue(int index, ValueConverter converter, ColumnBuffer target) {
    boolean mayBeInexactKey =
        (int) slots[index] > MICROS_TEXT_LENGTH && converter.isTimestampKey(target.getColumn());
    if (mayBeInexactKey || !tryCopyValue(index, target)) {
      Object value = getValue(index);
      target.addObject(value == null ? null : converter.convertValue(value, target.getColumn()));
    }
  }

  /** Copies the common pairs of JSON and column type without an object. */
  private boolean tryCopyValue(int index, ColumnBuffer target) {
    byte kind = kinds[index];
    long slot = slots[index];
    int start = getTextOffset(index);
    int end = start + (int) slot;
    return switch (target.getColumn().type().kind()) {
      case BIGINT -> addLongIf(kind == INTEGER, slot, target);
      case INTEGER -> addLongIf(kind == INTEGER && slot == (int) slot, slot, target);
      case SMALLINT -> addLongIf(kind == INTEGER && slot == (short) slot, slot, target);
      case BOOLEAN -> addLongIf(kind == BOOLEAN, slot, target);
      case DOUBLE -> kind == NUMBER_TEXT && AsciiValues.tryAddNumber(text, start, end, target);
      case DECIMAL ->
          (kind == NUMBER_TEXT || kind == ASCII_STRING)
              && AsciiValues.tryAddNumber(text, start, end, target);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          kind == ASCII_STRING && AsciiValues.tryAddTemporal(text, start, end, target);
      case VARCHAR -> {
        if (kind == ASCII_STRING) {
          target.addBytes(text, start, end - start);
        }
        yield kind == ASCII_STRING;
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

  @Override
  public boolean isNull(int index) {
    return kinds[index] == NULL;
  }

  @Override
  public void writeValue(int index, RowFingerprint target) throws IOException {
    switch (kinds[index]) {
      case INTEGER -> target.writeLong(slots[index]);
      case ASCII_STRING -> target.writeString(text, getTextOffset(index), (int) slots[index]);
      case NUMBER_TEXT -> target.writeJsonText(text, getTextOffset(index), (int) slots[index]);
      default -> target.writeValue(requireNonNull(getValue(index)));
    }
  }

  private String getText(int index) {
    return new String(text, getTextOffset(index), (int) slots[index], ISO_8859_1);
  }

  private int getTextOffset(int index) {
    return (int) (slots[index] >>> Integer.SIZE);
  }
}
