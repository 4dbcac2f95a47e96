package dev.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreLocationTest {
  private static final StoreLocation LOCATION = new StoreLocation("bucket", "a/b/");

  @ParameterizedTest
  @ValueSource(strings = {"s3://bucket/a/b", "S3://bucket/a/b/", "s3a://bucket//a//b//"})
  void normalizesSpellingsOfOnePrefix(String uri) {
    assertThat(StoreLocation.parse(uri)).isEqualTo(LOCATION).hasToString("s3://bucket/a/b/");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"bucket/a", "http://bucket/a", "s3:///a", "s3://Bucket", "s3://bucket/.."})
  void refusesMalformedLocations(String uri) {
    assertThatThrownBy(() -> StoreLocation.parse(uri)).isInstanceOf(LockstepException.class);
  }

  @Test
  void distinguishesItsKeysFromThoseOfALongerPrefix() {
    assertThat(LOCATION.containsKey("s3://bucket/a/b/c")).isTrue();
    assertThat(LOCATION.containsKey("s3://bucket/a/bc")).isFalse();
    assertThat(LOCATION.containsKey("s3://other/a/b/c")).isFalse();
  }
}
