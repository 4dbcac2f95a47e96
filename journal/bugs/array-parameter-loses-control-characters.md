# An array parameter lost control characters at the ends of its elements

- Status: fixed
- Ids: alast-3
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** In a text-format array, the characters 0x1C to 0x1F vanished from the ends of an element, and `{\x01}` became an empty array. GS1 barcodes start with 0x1D.

**Cause.** The parser used Java's definitions of whitespace. Clients quote only PostgreSQL's six characters.

**Fix.** It uses those six. There is no cost.

**Test.** `ValueInputTest.keepsControlCharactersAtTheEndsOfAnArrayElement`.
