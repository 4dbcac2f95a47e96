package dev.lockstep.format.root;

import dev.lockstep.format.schema.TableName;
import java.util.List;

/** A part of a snapshot that only DDL changes. {@code toString} names it in error messages. */
public sealed interface Definition {
  /** The names of all datasets. */
  record DatasetList() implements Definition {
    @Override
    public String toString() {
      return "the list of datasets";
    }
  }

  /** Whether a dataset exists. */
  record DatasetName(String dataset) implements Definition {
    @Override
    public String toString() {
      return "dataset " + dataset;
    }
  }

  /** Every {@link RelationName} and row policy of a dataset. */
  record RelationList(String dataset) implements Definition {
    @Override
    public String toString() {
      return "the list of tables and views in dataset " + dataset;
    }
  }

  /** The {@link Relation.Policies} of one table, and those of its whole dataset. */
  record TablePolicies(String dataset, long tableId) implements Definition {
    @Override
    public String toString() {
      return "a row policy in dataset " + dataset;
    }
  }

  /** Whether a name is unused, a table or a view, and the definition of the view. */
  record RelationName(TableName name) implements Definition {
    @Override
    public String toString() {
      return name.toString();
    }
  }

  /** The names and SQL of the views that {@link Snapshot#searchViews} finds for {@code words}. */
  record ViewSearch(List<String> words) implements Definition {
    public ViewSearch {
      words = List.copyOf(words);
    }

    @Override
    public String toString() {
      return "the set of views that name " + String.join(".", words);
    }
  }

  /**
   * The names of the relations that {@link Snapshot#searchRelations} finds, the columns and keys of
   * the tables among them, and the SQL of the views.
   */
  record RelationSearch(NamePattern dataset, NamePattern name) implements Definition {
    @Override
    public String toString() {
      return "a table or view that matches " + dataset.text() + "." + name.text();
    }
  }

  /** The identity and schema of a table, apart from its rollups. */
  record Schema(TableName name) implements Definition {
    @Override
    public String toString() {
      return "the schema of " + name;
    }
  }
}
