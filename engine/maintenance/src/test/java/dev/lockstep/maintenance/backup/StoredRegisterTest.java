package dev.lockstep.maintenance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectNotFoundException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StoredRegisterTest {
  private static final String PREFIX = "register/";
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final ByteString OTHER_VALUE = ByteString.copyFromUtf8("other");

  private final InMemoryObjectStore objects = new InMemoryObjectStore();
  private final StoredRegister otherWriter = new StoredRegister(objects, PREFIX);

  @Test
  void returnsFalseIfASuccessorDeletesTheRevisionDuringItsPut() {
    StoredRegister register =
        createRegister(
            key -> {
              assertThat(otherWriter.tryReplace(0, OTHER_VALUE)).isTrue();
              assertThat(otherWriter.tryReplace(1, OTHER_VALUE)).isTrue();
              throw createDeletionError(key);
            });

    assertThat(register.tryReplace(0, VALUE)).isFalse();
    assertThat(register.readLatest()).isEqualTo(new StoredRegister.Revision(2, OTHER_VALUE));
  }

  @Test
  void throwsIfTheRevisionDisappearsWithoutASuccessor() {
    StoredRegister register =
        createRegister(
            key -> {
              throw createDeletionError(key);
            });

    assertThatThrownBy(() -> register.tryReplace(0, VALUE)).hasMessageContaining("was deleted");
  }

  private StoredRegister createRegister(Consumer<String> putAction) {
    return new StoredRegister(
        new ForwardingObjectStore(objects) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            putAction.accept(key);
          }
        },
        PREFIX);
  }

  /** The error of {@code S3ObjectStore} if it cannot read the object that has refused its PUT. */
  private static LockstepException createDeletionError(String key) {
    return new LockstepException(
        ErrorCode.UNAVAILABLE, key + " was deleted", new ObjectNotFoundException(key));
  }
}
