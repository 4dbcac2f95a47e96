package dev.lockstep.parquet.codec;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Objects;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Runs zstd in pooled contexts. Thread-local ones would not be reused by virtual threads. The pools
 * are stacks, because the last context is most likely in a CPU cache.
 */
public final class ZstdContexts {

  private static final int LEVEL = 1;
  private static final int POOL_SIZE = Runtime.getRuntime().availableProcessors();
  private static final BlockingDeque<ZstdCompressCtx> COMPRESSORS =
      new LinkedBlockingDeque<>(POOL_SIZE);
  private static final BlockingDeque<ZstdDecompressCtx> DECOMPRESSORS =
      new LinkedBlockingDeque<>(POOL_SIZE);

  private ZstdContexts() {}

  /** Returns the number of bytes written to {@code output}. */
  public static int compressBytes(byte[] input, int length, byte[] output) {
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(
            COMPRESSORS.pollFirst(), () -> new ZstdCompressCtx().setLevel(LEVEL));
    try {
      return context.compressByteArray(output, 0, output.length, input, 0, length);
    } finally {
      if (!COMPRESSORS.offerFirst(context)) {
        context.close();
      }
    }
  }

  /** Returns the number of bytes written to {@code output}. */
  public static int decompressBytes(byte[] input, int offset, int length, byte[] output) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(DECOMPRESSORS.pollFirst(), ZstdDecompressCtx::new);
    try {
      return context.decompressByteArray(output, 0, output.length, input, offset, length);
    } finally {
      if (!DECOMPRESSORS.offerFirst(context)) {
        context.close();
      }
    }
  }
}
