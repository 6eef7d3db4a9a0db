# An upgrade killed an Express 4 app that mounted an app with no routes

**Fixed.** No release had it.

**Found by** an outside test of the clients.

**How it showed.** With a mounted app that had only a `param`, any upgrade ended Node with a `TypeError`.

**Cause.** We find a mounted app by giving its closure a false request, and stopping that with an error. Such an app's router hands the request back in a later turn, outside our `try`.

**Fix.** The false request has what Express needs to take it back, and throws nothing once our call has returned. Each closure is asked once. A handler counts as an app or a router only if it has that whole shape, and not for one property's name.

**Tests.** "a mounted app may hand a request back in a later turn, as Express 4's does", which imitates it, and "a middleware that is beside a handler that has a stack of its own …", in `alone.test.ts`.
