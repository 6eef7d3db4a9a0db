# TC7: the TypeScript client gave 400 to calls that a gate allows

Fixed.

**Found by** an outside test of the clients. They were `/café`, and a key header beside `Authorization: Signature`.

**Cause.** The URI went as Latin-1, and any `Authorization` counted as a key.

**Fix.** The URI goes as UTF-8, and only Bearer and Basic count.

**Test.** "a URI reaches the gate as UTF-8, and a key may stand beside another scheme".

**Cost.** Code that gave `check` a URI as bytes in Latin-1 must now give it text.
