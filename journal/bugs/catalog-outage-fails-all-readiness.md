# Without a catalog quorum, every node failed `/ready`

- Status: fixed
- Ids: retest-outages-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** `/ready` blocked for 5 s and gave 503 on all nodes, although the witnesses let them answer queries. No release had this bug.

**Cause.** [A fix](catalog-client-reads-temporary-file.md) had added a catalog read to `/ready`, which did not tell this node's fault from that of all.

**Fix.** `CatalogAccessCheck` reads in the background, and reports a fault only if one of three peers can read the catalog.

**Test.** `CatalogAccessCheckTest` covers the new class. The tester's reproduction covers `/ready`.

**Cost.** `/ready` gives the verdict of the check that an earlier request started.
