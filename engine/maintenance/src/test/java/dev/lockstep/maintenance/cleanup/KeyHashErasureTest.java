package dev.lockstep.maintenance.cleanup;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No object keeps the hash of a deleted key after the retention period. */
class KeyHashErasureTest {
  private static final long KEY = 4_915_112_345_678L;
  private static final int KEY_HASH = KeyHashes.hashKey(List.of(Value.ofLong(KEY)));

  @Test
  void erasesKeyHashOfDroppedTable(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName name = warehouse.createTable("drivers", true);
      TableTarget target = TableTarget.of(warehouse.getTable(name));
      KeyHashes hashes = KeyHashes.of(IntStream.of(KEY_HASH)).orElseThrow();
      warehouse.commit(
          stager -> {
            var write =
                (Change.WriteRows)
                    warehouse.stageRows(stager, name, List.of(createRow(KEY, 1L, "a")));
            return List.of(new Change.WriteRows(target, write.contents(), hashes));
          });
      checkState(!listKeysWithHash(warehouse).isEmpty(), "no object has the hash after the write");
      warehouse.commit(_ -> List.of(new Change.DropTable(target)));

      warehouse.passTime(RETENTION.multipliedBy(3));

      assertThat(listKeysWithHash(warehouse)).isEmpty();
    }
  }

  private static List<String> listKeysWithHash(MaintainedWarehouse warehouse) {
    byte[] littleEndianHash = Ints.toByteArray(Integer.reverseBytes(KEY_HASH));
    return warehouse.listKeys("").stream()
        .filter(key -> Bytes.indexOf(warehouse.objects.getObject(key), littleEndianHash) >= 0)
        .toList();
  }
}
