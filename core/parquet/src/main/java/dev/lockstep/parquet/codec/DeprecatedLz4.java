package dev.lockstep.parquet.codec;

import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;

/**
 * The codec LZ4, for which parquet-java writes Hadoop frames and other writers one raw block. A
 * file does not record which, so Arrow's readers try both in this order too.
 */
public final class DeprecatedLz4 {
  private DeprecatedLz4() {}

  /** Returns the decompressed size. */
  public static int decompressPage(byte[] input, int offset, int length, byte[] output) {
    try {
      if (decompressHadoopLz4(ByteBuffer.wrap(input, offset, length), output) == output.length) {
        return output.length;
      }
    } catch (RuntimeException expected) {
      // A damaged page fails as a raw block too.
    }
    return new Lz4Decompressor().decompress(input, offset, length, output, 0, output.length);
  }

  /**
   * Each frame is its decompressed size, then LZ4 blocks that each follow their compressed size.
   */
  private static int decompressHadoopLz4(ByteBuffer input, byte[] output) {
    int size = 0;
    while (input.hasRemaining()) {
      int frameEnd = size + input.getInt();
      while (size < frameEnd) {
        ByteBuffer block = PageBytes.readSlice(input, input.getInt());
        size +=
            new Lz4Decompressor()
                .decompress(
                    block.array(),
                    block.arrayOffset(),
                    block.remaining(),
                    output,
                    size,
                    output.length - size);
      }
    }
    return size;
  }
}
