package dev.lockstep.storeserver.request;

import java.util.stream.LongStream;
import java.util.zip.Checksum;

/** CRC-64/NVME, the AWS CLI's default checksum. The SDK's implementation needs a native library. */
final class Crc64Nvme implements Checksum {
  private static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;
  private static final long[] REMAINDERS =
      LongStream.range(0, 256).map(Crc64Nvme::computeRemainder).toArray();

  private long state = -1;

  @Override
  public void update(int value) {
    state = REMAINDERS[(int) (state ^ value) & 0xff] ^ (state >>> Byte.SIZE);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      update(bytes[index]);
    }
  }

  @Override
  public long getValue() {
    return ~state;
  }

  @Override
  public void reset() {
    state = -1;
  }

  private static long computeRemainder(long value) {
    long remainder = value;
    for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
      remainder = (remainder >>> 1) ^ ((remainder & 1) * REFLECTED_POLYNOMIAL);
    }
    return remainder;
  }
}
