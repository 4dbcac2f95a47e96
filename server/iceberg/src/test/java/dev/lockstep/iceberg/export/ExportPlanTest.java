package dev.lockstep.iceberg.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExportPlanTest {
  @Test
  void rewritesFileWhoseStatisticsWereNotChecked() {
    TableSchema schema =
        TableSchema.create(
            List.of(new Column(1, "id", ColumnType.of(TypeKind.BIGINT), true)),
            List.of(),
            List.of());
    FileEntry checked = createEntry(1, new Bounds(Map.of(1, ColumnBounds.of(null, null, true))));
    FileEntry unchecked = createEntry(2, Bounds.UNKNOWN);

    ExportPlan plan =
        ExportPlan.create(schema, List.of(checked, unchecked), Set.of(1L, 2L), Set.of());

    assertThat(plan.referencedFiles()).containsExactly(checked.content().findFile().orElseThrow());
    assertThat(plan.copies()).containsExactly(unchecked);
  }

  @Test
  void referencesFileThatLacksAColumnUnlessItIsUnusable() {
    TableSchema schema =
        TableSchema.create(
            List.of(
                new Column(1, "id", ColumnType.of(TypeKind.BIGINT), true),
                new Column(2, "status", ColumnType.of(TypeKind.VARCHAR), true)),
            List.of(),
            List.of());
    FileEntry entry = createEntry(1, new Bounds(Map.of(1, ColumnBounds.of(null, null, true))));

    assertThat(ExportPlan.lacksColumn(schema, entry)).isTrue();
    assertThat(ExportPlan.create(schema, List.of(entry), Set.of(1L), Set.of()).referencedFiles())
        .hasSize(1);
    ExportPlan plan = ExportPlan.create(schema, List.of(entry), Set.of(1L), Set.of(1L));
    assertThat(plan.referencedFiles()).isEmpty();
    assertThat(plan.copies()).containsExactly(entry);
  }

  private static FileEntry createEntry(long id, Bounds bounds) {
    FileLocation location = new FileLocation("file-" + id, 0, 1, 0, null);
    DataFile file = new DataFile(location, 1, 0, List.of(1), List.of(), bounds);
    return new FileEntry(id, id, id, 0, new EntryContent.Rows(file));
  }
}
