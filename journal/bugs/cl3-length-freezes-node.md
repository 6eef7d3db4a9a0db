# CL3: a body of 35 bytes stopped an Express app for 8 s

Fixed.

**Found by** an outside test of the clients, whose `describe` took an attribute from `{"currency":{"length":200000000}}`.

**Cause.** `Buffer.from` takes an object with a `length` for an array. Keys had the same fault.

**Fix.** `check`, `startSession` and `endSession` test the type of what they are given before they copy it, and give `bad_request`.

**Test.** "a value that is not a string is refused before it is copied".

**Cost.** An attribute that is missing or a number now gets 400, where it threw.
