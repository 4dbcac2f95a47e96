# The Python client bound the keys of a dict of parameters

- Status: fixed
- Ids: tclients-3
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** `query("... WHERE id = $1", {"1": 7})` returned the row of id 1.

**Cause.** The client iterated over any object.

**Fix.** A non-empty mapping, set, `str` or `bytes` raises `TypeError` before a request is sent.

**Failed attempts and cost.** None.

**Test.** `test_rejects_parameters_that_are_no_list_of_values`.
