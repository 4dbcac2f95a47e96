package dev.lockstep.commit.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ReplacedSettingsBackupTest {
  private final ObjectStore store = new InMemoryObjectStore();

  @Test
  void readsTheBackupThatReplacedTheListedOne() {
    SettingsBackups.write(store, createSettings(1));
    ObjectStore replacing =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("getObject")) {
                    SettingsBackups.write(store, createSettings(2));
                    store.deleteObjects(SettingsBackups.listObsoleteKeys(store));
                  }
                  try {
                    return method.invoke(store, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });

    assertThat(SettingsBackups.findNewer(replacing, RetentionSettings.EMPTY))
        .contains(createSettings(2));
  }

  private static RetentionSettings createSettings(long changeCount) {
    return new RetentionSettings(
        changeCount, new TreeMap<>(Map.of("tag", changeCount)), null, true, List.of());
  }
}
