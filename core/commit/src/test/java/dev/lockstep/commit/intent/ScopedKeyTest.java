package dev.lockstep.commit.intent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.outcome.OutcomeIndex;
import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;

class ScopedKeyTest {
  @Test
  void encodesASharedKeyAsEarlierReleasesDid() {
    assertThat(new ScopedKey(ScopedKey.SHARED_PRINCIPAL, "job/1").encode()).isEqualTo("job/1");
  }

  @Test
  void refusesTheEncodedFormOfAnotherPrincipalsKey() {
    String encoded = new ScopedKey("ingest", "job").encode();

    assertThatThrownBy(() -> new ScopedKey(ScopedKey.SHARED_PRINCIPAL, encoded).encode())
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
  }

  @Test
  void keepsARunKeyRecognizable() {
    ScopedKey key = new ScopedKey("ingest", "job#2");

    assertThat(OutcomeIndex.isRunKey(key.encode())).isTrue();
    assertThat(ScopedKey.decode(key.encode())).isEqualTo(key);
  }
}
