package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrayPoolTest {
  @BeforeEach
  void emptyPool() {
    ArrayPool.discardIdleArrays();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_048, 2_049, 4_095, 4_096, 61_440, 100_001})
  void returnsReleasedArrayOnce(int minLength) {
    long[] array = ArrayPool.LONGS.takeArray(minLength);
    assertThat(array.length).isBetween(minLength, minLength + minLength / 4);

    ArrayPool.LONGS.releaseArray(array);

    assertThat(ArrayPool.LONGS.takeArray(array.length + 1).length).isGreaterThan(array.length);
    assertThat(ArrayPool.LONGS.takeArray(minLength)).isSameAs(array);
    assertThat(ArrayPool.LONGS.takeArray(minLength)).isNotSameAs(array);
  }

  @Test
  void ignoresArrayOfOtherLength() {
    ArrayPool.INTS.releaseArray(new int[4_097]);
    assertThat(ArrayPool.INTS.takeArray(4_096)).hasSize(4_096);
    assertThat(ArrayPool.INTS.takeArray(4_097)).hasSize(5_120);
  }

  @Test
  void discardsIdleArrays() {
    byte[] array = ArrayPool.BYTES.takeArray(10_000);
    array[0] = 7;
    assertThat(ArrayPool.BYTES.growArray(array, 1, 20_000)).startsWith(7);

    ArrayPool.discardIdleArrays();

    assertThat(ArrayPool.BYTES.takeArray(10_000)).isNotSameAs(array);
  }
}
