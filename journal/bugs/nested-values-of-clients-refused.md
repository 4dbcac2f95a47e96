# The clients refused the nested values of frames and maps

- Status: fixed
- Ids: connectors-13
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The Python client refused a DataFrame's dicts and lists, and the Java client a `Map` or `List` for a JSON column.

**Cause.** Neither knew a nested kind.

**Fix.** Python builds Arrow structs and lists, and converts their elements by the rules for a column. JSON text would not fill a struct's field columns, and pyarrow's inference rounds mixed numbers. `MemoryRows` converts maps and lists to nested values.

**Failed attempts.** None.

**Cost.** Dicts with different keys, and lists of mixed kinds, still raise `ValueError`. A nested NaN of a frame becomes null, like any other.

**Tests.** `test_loads_nested_columns_of_a_frame_like_those_of_a_table`, `NestedInputTest.loadsJavaMapsAndCollectionsIntoJsonColumns`.
