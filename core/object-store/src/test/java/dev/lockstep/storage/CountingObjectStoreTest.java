package dev.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CountingObjectStoreTest {
  @Test
  void countsRequestsAndBytesByTypeAndPrefix() {
    CountingObjectStore store = new CountingObjectStore(new InMemoryObjectStore());
    store.putIfAbsent("data/1/a", new byte[10]);
    store.putIfAbsent("meta/b", new byte[5]);
    store.getRange("data/1/a", 2, 3);
    assertThatThrownBy(() -> store.getObject("data/missing"))
        .isInstanceOf(ObjectNotFoundException.class);

    assertThat(store.getRequestCount()).isEqualTo(4);
    assertThat(store.getRequestCount(RequestType.GET, "data/")).isEqualTo(2);
    assertThat(store.getByteCount(RequestType.GET)).isEqualTo(3);
    assertThat(store.getByteCount(RequestType.PUT, "meta")).isEqualTo(5);
    assertThat(store.getKeyPrefixes()).containsExactlyInAnyOrder("data/", "meta/");
  }
}
