package dev.lockstep.storeserver;

import java.util.Random;

/** Reproducible object contents. */
public final class TestData {
  private TestData() {}

  public static byte[] createContent(int size, long seed) {
    byte[] content = new byte[size];
    new Random(seed).nextBytes(content);
    return content;
  }
}
