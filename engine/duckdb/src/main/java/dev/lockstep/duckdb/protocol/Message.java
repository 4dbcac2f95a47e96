package dev.lockstep.duckdb.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A length, a type and fields, which are read in the order in which they were written. */
public final class Message {
  static final int HEADER_BYTES = Integer.BYTES + 1;
  private static final int INITIAL_CAPACITY = 256;
  private static final List<MessageType> TYPES = List.of(MessageType.values());

  private ByteBuffer buffer;

  /** Starts a message to send. */
  public Message(MessageType type) {
    this(ByteBuffer.allocate(INITIAL_CAPACITY));
    setType(type);
  }

  Message(ByteBuffer frame) {
    buffer = frame.order(ByteOrder.nativeOrder()).position(HEADER_BYTES);
  }

  public MessageType getType() {
    return TYPES.get(buffer.get(Integer.BYTES));
  }

  public Message setType(MessageType type) {
    buffer.put(Integer.BYTES, (byte) TYPES.indexOf(type));
    return this;
  }

  /** Returns the bytes written so far. */
  public int getSize() {
    return buffer.position();
  }

  /** Returns the buffer, positioned at the next field. */
  public ByteBuffer getBuffer() {
    return buffer;
  }

  /** Returns the buffer, with at least {@code byteCount} bytes remaining. */
  public ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.addExact(buffer.position(), Math.max(byteCount, buffer.position()));
      buffer =
          ByteBuffer.allocate(capacity + INITIAL_CAPACITY).order(buffer.order()).put(buffer.flip());
    }
    return buffer;
  }

  /** Removes all fields, and keeps the buffer. */
  public void clear() {
    buffer.position(HEADER_BYTES);
  }

  /** Removes the last field of a received message, and returns it. */
  public long removeLastLong() {
    int offset = buffer.limit() - Long.BYTES;
    long value = buffer.getLong(offset);
    buffer.limit(offset);
    return value;
  }

  ByteBuffer toFrame() {
    return buffer.putInt(0, buffer.position()).duplicate().flip();
  }

  public Message writeByte(int value) {
    reserveBytes(1).put((byte) value);
    return this;
  }

  public Message writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public Message writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  public Message writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
    return this;
  }

  public Message writeBytes(byte[] bytes) {
    reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    return this;
  }

  public Message writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public <T extends @Nullable Object> Message writeList(
      Collection<T> elements, BiConsumer<Message, T> writer) {
    writeInt(elements.size());
    for (T element : elements) {
      writer.accept(this, element);
    }
    return this;
  }

  public byte readByte() {
    return buffer.get();
  }

  public boolean readBoolean() {
    return buffer.get() != 0;
  }

  public int readInt() {
    return buffer.getInt();
  }

  public long readLong() {
    return buffer.getLong();
  }

  public byte[] readBytes() {
    byte[] bytes = new byte[readInt()];
    buffer.get(bytes);
    return bytes;
  }

  public String readString() {
    int length = readInt();
    int start = buffer.position();
    buffer.position(start + length);
    return new String(buffer.array(), buffer.arrayOffset() + start, length, StandardCharsets.UTF_8);
  }

  public <T extends @Nullable Object> List<T> readList(Function<Message, T> reader) {
    int size = readInt();
    List<T> elements = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      elements.add(reader.apply(this));
    }
    return elements;
  }
}
