package dev.lockstep.executor.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

final class ProfiledOperatorTest {
  /** An inherited default method would make EXPLAIN ANALYZE run differently from its statement. */
  @Test
  void overridesEveryMethodOfOperator() {
    assertThat(ProfiledOperator.class.getMethods()).filteredOn(Method::isDefault).isEmpty();
  }
}
