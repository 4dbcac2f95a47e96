# CSV loaded under a guessed delimiter or header

- Status: fixed
- Ids: sinks-2, sinks-3, sinks-4, retest-ingest-2, retest-ingest-5
- Rank: 2
- Found by: an independent tester (a model), testing the Kafka sink, the Python client and the CLI

**Symptom.** With `unknown_columns=ignore`, the header `price, net<TAB>name` was split at its comma, and the title `Depot,North` became the header. With any options, a second header in another column order loaded as a row of a text table.

**Cause.** The delimiter with the most matches won, and the first after a tie. Only unknown names refused a wrong choice, and `ignore` turns that off. A row was compared with the header only field by field.

**Fix.** The number of matches now only selects an error message. A file is refused if two delimiters give headers that could load, or if an ignored name contains a semicolon, tab or bar. A line below one with several known names is no candidate.
If all loaded columns hold text, `LaterHeaders` also refuses [rows that would load as a header](second-header-with-ignored-column-loads.md). A column of any other type refuses a name by itself.

**Failed attempts.** Refusing every row with two column names was rejected without a run: `email` and `active` are ordinary values.
A second tester found two regressions in the first fix. With one loaded column, it stored `Email,phone` below `email,unused`, and a header under the option `columns`. It also refused the values `sms|email|push` and `u2,active,email`.

**Cost.** Such data rows need the option `header_like_rows`. A file of one column is parsed once for each delimiter, up to 51 records, and a file of only text columns costs a lookup for each field; neither was measured.
With `ignore`, a line that names only one known column still cannot be told from a row, or a row from such a header ([the refusals](csv-value-is-taken-for-a-header.md)).

**Test.** `CsvAmbiguityTest`.

**Stored results.** CSV that was loaded with `unknown_columns=ignore` and had a comma in a tab or semicolon header, or a title of several fields; concatenated CSV in a text-only table. Look for columns that are all NULL, and for rows that hold column names.
