# A catalog member's close can hang

Open. In one of two full test runs of the same code, the teardown of a test in `MemberChangeTest` did not return. The suite was stopped after 7 minutes.
`CatalogServer.close`, called by `LoopbackEnsemble.stopMember`, was joining a thread without a timeout. Why that thread did not end is not established, and no test reproduces it yet.
