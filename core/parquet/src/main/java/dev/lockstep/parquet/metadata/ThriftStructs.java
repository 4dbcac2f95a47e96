package dev.lockstep.parquet.metadata;

import dev.lockstep.parquet.codec.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;
import shaded.parquet.org.apache.thrift.transport.TTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/**
 * Reads and writes Parquet's generated structs. parquet-java's {@code Util} reads a stream byte by
 * byte, interns every string, and formats an error message for each valid header.
 */
public final class ThriftStructs {
  private final TCompactProtocol protocol;

  public ThriftStructs(ByteSink output) {
    try {
      protocol = new TCompactProtocol(new TIOStreamTransport(output));
    } catch (TException e) {
      throw new IllegalStateException(e);
    }
  }

  public void writeStruct(TBase<?, ?> struct) {
    try {
      struct.write(protocol);
    } catch (TException e) {
      throw new IllegalArgumentException("cannot encode " + struct, e);
    }
  }

  /** Fills {@code struct}, and moves {@code input} past it. No length may exceed the input. */
  public static void readStruct(ByteBuffer input, TBase<?, ?> struct) throws IOException {
    try {
      ArrayTransport transport = new ArrayTransport(input);
      struct.read(new TCompactProtocol(transport, input.remaining(), input.remaining()));
      input.position(input.limit() - transport.getBytesRemainingInBuffer());
    } catch (TException | RuntimeException e) {
      throw new IOException("a %s is malformed".formatted(struct.getClass().getSimpleName()), e);
    }
  }

  /** Exposes its array, from which the protocol then reads directly. */
  private static final class ArrayTransport extends TTransport {
    private final byte[] bytes;
    private final int endIndex;
    private int index;

    ArrayTransport(ByteBuffer input) {
      bytes = input.array();
      index = input.arrayOffset() + input.position();
      endIndex = index + input.remaining();
    }

    @Override
    public byte[] getBuffer() {
      return bytes;
    }

    @Override
    public int getBufferPosition() {
      return index;
    }

    @Override
    public int getBytesRemainingInBuffer() {
      return endIndex - index;
    }

    @Override
    public void consumeBuffer(int length) {
      index += length;
    }

    @Override
    public void checkReadBytesAvailable(long length) throws TTransportException {
      if (length < 0 || length > endIndex - index) {
        throw new TTransportException(TTransportException.END_OF_FILE, "the input is truncated");
      }
    }

    @Override
    public int read(byte[] target, int offset, int length) throws TTransportException {
      checkReadBytesAvailable(length);
      System.arraycopy(bytes, index, target, offset, length);
      index += length;
      return length;
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      throw new UnsupportedOperationException("the transport is read-only");
    }

    @Override
    public TConfiguration getConfiguration() {
      return TConfiguration.DEFAULT;
    }

    @Override
    public void updateKnownMessageSize(long size) {}

    @Override
    public void resetMessageSizeAndConsumedBytes(long size) {}

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void open() {}

    @Override
    public void close() {}
  }
}
