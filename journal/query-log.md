# The query log, and metrics by dataset

## Problem

An operator could not tell which tenant or dataset used a node. The slow-query log misses a flood of fast queries, and is spread over all nodes.

## Decisions

The alternatives were reasoned about, not built.

| Decision | Alternative | Reason |
|---|---|---|
| Rings in each node's memory, gathered by a read | A stored table | Logging would commit for every query node, also during overload, and would need its own erasure. |
| The executing node records | The entry node | It has the stage times. A hedged page appears twice, as it also costs twice. |
| A second ring for statements of 100 ms or more | One ring | A saturated core overwrites 2,048 entries in under a second. |
| Literals are removed at the first read, or after 10 to 42 s | When the entry is added | That would tokenize every query, whose parse is otherwise cached. Adding an entry takes no lock. |
| Tokens with claims cannot read the log | They see their own entries | Stage times depend on hidden rows, which is why their `stats` omit them. |
| A scrape shows only readable datasets | Ordinary labels | Any token can read `/metrics`, and would learn every dataset's name. |
| A label needs a dataset that exists | The name guessed from the SQL | Aliases and typos would use up the 200 labels. |

## A table's last commit time

The first version stored it in the table's manifest, from the time that `TableEditor` already had. A test showed it 4 s early: that is the time of the *previous* version, because manifests are written
before the sequencer gives a commit its time. The time now comes from the version index, which needs no change of the format, but is unknown once that version has expired.
