package dev.lockstep.format.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lockstep.format.TestWarehouse;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Snapshot;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryGroupsTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final TableTarget events = warehouse.createTable("fleet", "events");

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 40, 150})
  void agreesWithModelUnderWritesCompactionsAndCheckpoints(int commitsPerCompaction) {
    Random random = new Random(commitsPerCompaction);
    List<EntryContent> expectedContents = new ArrayList<>();
    NavigableMap<Long, List<EntryContent>> writesByVersion = new TreeMap<>();
    for (int step = 0; step < 400; step++) {
      List<EntryContent> contents =
          createContents(random.nextInt(50) == 0 ? 40 : random.nextInt(1, 4));
      warehouse.commit(new Change.WriteRows(events, contents, null));
      expectedContents.addAll(contents);
      writesByVersion.put(warehouse.getPointer().version(), contents);
      if (random.nextInt(commitsPerCompaction) == 0) {
        commitRandomCompactions(random, expectedContents);
      }
      if (random.nextInt(20) == 0) {
        long packsBefore = warehouse.getPointer().getSequence() + 1 - random.nextInt(3);
        warehouse.commit(new Change.Checkpoint(packsBefore, 0));
      }

      Table table = openColdTable(events);
      assertThat(listLocations(listContents(table.listEntries(Filter.all()))))
          .isEqualTo(listLocations(expectedContents));
      assertThat(table.findSummary().orElseThrow().entryCount()).isEqualTo(expectedContents.size());
      assertThat(table.getContentVersion()).isEqualTo(writesByVersion.lastKey());
      long baseVersion = Math.max(writesByVersion.firstKey(), writesByVersion.lastKey() - 12);
      assertThat(table.listChangesSince(baseVersion, 12).orElseThrow())
          .map(change -> listContents(change.entries()))
          .containsExactlyElementsOf(writesByVersion.tailMap(baseVersion, false).values());
    }
  }

  /** Commits two compactions of the table together, whose inputs share groups. */
  private void commitRandomCompactions(Random random, List<EntryContent> expectedContents) {
    double inputShare = random.nextBoolean() ? 0.95 : 0.1;
    List<FileEntry> inputs =
        listEntries(events).stream().filter(_ -> random.nextDouble() < inputShare).toList();
    List<Change> changes = new ArrayList<>();
    for (List<FileEntry> part : Lists.partition(inputs, inputs.size() / 2 + 1)) {
      Change.Compact compaction = createCompaction(events, part);
      expectedContents.removeAll(listContents(part));
      expectedContents.addAll(compaction.contents());
      changes.add(compaction);
    }
    warehouse.commit(changes.toArray(Change[]::new));
  }

  @Test
  void leavesTheIndexAloneUntilCompactionIsLate() {
    commitWrites(List.of(events), 80);
    assertThat(openColdTable(events).getManifest().index()).isNull();

    commitWrites(List.of(events), 1_000);
    TableManifest manifest = openColdTable(events).getManifest();
    assertThat(manifest.index()).isNotNull();
    assertThat(manifest.getChildren()).hasSizeLessThan(30);
    assertThat(warehouse.createColdReader().listChildren(manifest.groups())).hasSizeLessThan(70);
  }

  @Test
  void indexesFilesThatHaveTheirOwnObjects() {
    for (EntryContent content : createContents(50)) {
      DataFile file = content.findFile().orElseThrow();
      String objectKey = file.location().objectKey() + ".parquet";
      EntryContent standalone =
          new EntryContent.Rows(file.withLocation(new FileLocation(objectKey, 0, 100, 0, null)));
      warehouse.commit(new Change.WriteRows(events, List.of(standalone), null));
    }

    assertThat(openColdTable(events).getManifest().groups()).isEmpty();
    assertThat(listEntries(events)).hasSize(50);
  }

  @Test
  void listsOldestEntriesFirstThoughNewerOnesAreIndexed() {
    commitWrites(List.of(events), 300);

    assertThat(openColdTable(events).listEntries(_ -> true, 150))
        .isEqualTo(listEntries(events).subList(0, 150));
  }

  @Test
  void readsColdGroupsInTwoRoundsAfterTheManifest() {
    commitWrites(List.of(events), 80);
    NodeCache cache = warehouse.createColdReader();
    AtomicInteger roundCount = new AtomicInteger();
    NodeReader reader =
        refs -> {
          roundCount.addAndGet(
              refs.stream().anyMatch(ref -> cache.findCached(ref) == null) ? 1 : 0);
          return cache.readNodes(refs);
        };
    Table table = Snapshot.open(reader, warehouse.getPointer()).getTable(events.name());
    roundCount.set(0);

    assertThat(table.listEntries(Filter.all())).hasSize(80);
    assertThat(roundCount).hasValue(2);
  }

  @Test
  void warmsUpCompactionWithOneRequestForAllTablesOfACommit() {
    List<TableTarget> tables =
        IntStream.range(0, 20)
            .mapToObj(index -> warehouse.createTable("fleet", "t" + index))
            .toList();
    commitWrites(tables, 60);
    ChangeSet compaction =
        ChangeSet.of(
            tables.stream()
                .map(table -> createCompaction(table, listEntries(table)))
                .toArray(Change[]::new));
    NodeCache cache = warehouse.createColdReader();
    int readCount = warehouse.getReadCount();

    HeadEditor.warmUp(cache, warehouse.getPointer(), compaction, 0);

    assertThat(warehouse.getReadCount() - readCount)
        .as("for 1,200 entries and their ledger records")
        .isLessThan(200);
    HeadEditor editor = HeadEditor.open(cache.getCachedOnlyReader(), warehouse.getPointer(), 1);
    editor.apply(compaction, "", Instant.EPOCH);
    warehouse.publish(editor.seal());
    assertThat(tables).allMatch(table -> listEntries(table).size() == 1);
  }

  @Test
  void refusesSecondCompactionOfGroupedEntry() {
    commitWrites(List.of(events), 30);
    List<FileEntry> entries = listEntries(events);
    warehouse.commit(createCompaction(events, entries.subList(0, 8)));

    assertThatThrownBy(() -> warehouse.commit(createCompaction(events, entries.subList(7, 20))))
        .hasMessageContaining("was compacted by another compactor");
    assertThat(listEntries(events)).hasSize(23).containsAll(entries.subList(8, 30));
  }

  @Test
  void keepsGroupedEntriesWhenTheirPacksAreDeleted() {
    commitWrites(List.of(events), 80);
    List<FileEntry> expectedEntries = listEntries(events);
    long packsBefore = warehouse.getPointer().getSequence() - 40;

    warehouse.commit(new Change.Checkpoint(packsBefore, 0));
    warehouse
        .objects
        .keySet()
        .removeIf(key -> PackId.parse(key).orElseThrow().sequence() < packsBefore);

    assertThat(listEntries(events)).isEqualTo(expectedEntries);
  }

  private void commitWrites(List<TableTarget> tables, int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      warehouse.commit(
          tables.stream().map(table -> warehouse.createWrite(table, 1)).toArray(Change[]::new));
    }
  }

  private List<EntryContent> createContents(int count) {
    return Stream.generate(() -> warehouse.createWrite(events, 1).contents().getFirst())
        .limit(count)
        .toList();
  }

  private Change.Compact createCompaction(TableTarget table, List<FileEntry> inputs) {
    return new Change.Compact(
        table,
        warehouse.getPointer().version(),
        Lists.transform(inputs, FileEntry::getKey),
        createContents(1));
  }

  private Table openColdTable(TableTarget table) {
    return warehouse.openColdSnapshot().getTable(table.name());
  }

  private List<FileEntry> listEntries(TableTarget table) {
    return openColdTable(table).listEntries(Filter.all());
  }

  private static List<EntryContent> listContents(List<FileEntry> entries) {
    return entries.stream().map(FileEntry::content).toList();
  }

  private static List<FileLocation> listLocations(List<EntryContent> contents) {
    return contents.stream()
        .map(content -> content.findFile().orElseThrow().location())
        .sorted(Comparator.comparing(FileLocation::objectKey))
        .toList();
  }
}
