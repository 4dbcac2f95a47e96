package dev.lockstep.maintenance.checkpoint;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.EvacuationPlan;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointRetirementTest {
  private static final int DATASET_COUNT = 80;
  private static final int VIEWS_PER_DATASET = 40;
  private static final int MAX_COMMIT_COUNT = 50;

  private MaintainedWarehouse warehouse;
  private TableName drivers;

  /** Leaves about 12 MiB of metadata in checkpoints. */
  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    drivers = warehouse.createTable("drivers", false);
    for (int index = 0; index < DATASET_COUNT; index++) {
      int datasetIndex = index;
      warehouse.commit(_ -> List.of(new Change.CreateDataset("d" + datasetIndex)));
      warehouse.commit(
          _ ->
              IntStream.range(0, VIEWS_PER_DATASET)
                  .mapToObj(viewIndex -> createViewChange(datasetIndex, viewIndex))
                  .toList());
      warehouse.writeRows(drivers, List.of(createRow(index, 1L, "")));
    }
    long packsBefore = readPointer().getSequence() + 1;
    while (readPointer().head().oldestPack() < packsBefore) {
      assertThat(commitChange(new Change.Checkpoint(packsBefore, 0))).isTrue();
    }
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void emptiesCheckpointsWhileCommitsOutdateEachPlan(long seed) {
    Random random = new Random(seed);
    IntStream.range(0, 8).forEach(_ -> replaceRandomView(random));
    CheckpointRetirement retirement = startRetirement();
    List<String> droppedKeys = new ArrayList<>();

    int commitCount = 0;
    for (; !retirement.isFinished(); commitCount++) {
      assertThat(commitCount).isLessThan(MAX_COMMIT_COUNT);
      Change.RetireCheckpoints change = retirement.planChange(readPointer().head());
      warehouse.commit(
          _ ->
              IntStream.range(0, DATASET_COUNT / 2)
                  .mapToObj(index -> createViewChange(index, 0))
                  .toList());
      replaceRandomView(random);
      warehouse.writeRows(drivers, List.of(createRow(-1, 1L, "")));
      assertThat(commitChange(change)).isTrue();
      retirement.recordCommit(change);
      change.unusedCheckpoints().forEach(object -> droppedKeys.add(object.objectKey()));
    }

    Set<String> usedKeys = new HashSet<>();
    collectObjectKeys(readPointer().head(), usedKeys);
    assertThat(droppedKeys).isNotEmpty().doesNotContainAnyElementsOf(usedKeys);
    assertThat(listCheckpoints())
        .extracting(ObjectRecord::objectKey)
        .doesNotContainAnyElementsOf(droppedKeys);
    assertThat(warehouse.verify().problems()).isEmpty();
    assertThat(warehouse.objects.deleteObjects(droppedKeys)).isEmpty();
    assertThat(warehouse.readRowsCold(new VersionSelector.AtLeast(0), drivers))
        .hasSize(DATASET_COUNT + commitCount);
  }

  @Test
  void refusesPlanOfAnotherEpoch() {
    replaceRandomView(new Random(1));
    NodeRef head = readPointer().head();
    EvacuationPlan plan = startRetirement().planChange(head).plan();
    PackId otherHead = new PackId(false, head.pack().epoch() + 1, head.pack().sequence());
    List<ObjectRecord> checkpoints = listCheckpoints();

    boolean isCommitted =
        commitChange(
            new Change.RetireCheckpoints(
                new EvacuationPlan(otherHead, plan.checkpointSequences(), plan.ancestors()),
                checkpoints));

    assertThat(isCommitted).isFalse();
    assertThat(listCheckpoints()).isEqualTo(checkpoints);
  }

  private CheckpointRetirement startRetirement() {
    RootPointer pointer = readPointer();
    return new CheckpointRetirement(
        warehouse.context.nodes(),
        pointer.head(),
        warehouse.context.openLedger(pointer),
        pointer.getSequence());
  }

  private List<ObjectRecord> listCheckpoints() {
    RootPointer pointer = readPointer();
    return warehouse.context.openLedger(pointer).listCheckpoints(pointer.getSequence());
  }

  private void collectObjectKeys(NodeRef ref, Set<String> keys) {
    keys.add(ref.pack().getObjectKey());
    for (NodeRef child : warehouse.context.nodes().readNode(ref).getChildren()) {
      collectObjectKeys(child, keys);
    }
  }

  private void replaceRandomView(Random random) {
    Change change =
        createViewChange(random.nextInt(DATASET_COUNT), random.nextInt(VIEWS_PER_DATASET));
    warehouse.commit(_ -> List.of(change));
  }

  private static Change createViewChange(int datasetIndex, int viewIndex) {
    return new Change.PutView(
        new TableName("d" + datasetIndex, "v" + viewIndex),
        "SELECT '%s'".formatted("x".repeat(4 << 10)),
        true);
  }

  private boolean commitChange(Change.Maintenance change) {
    return warehouse.context.commitChange(change, Checkpointer.MESSAGE);
  }

  private RootPointer readPointer() {
    return warehouse.context.heads().readFromCatalog();
  }
}
