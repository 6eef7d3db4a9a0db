# TL4: a working forbid blocks apply, undo and replay

**Fixed.** No release had it.

**Found by** an outside test of the fixes to rules and issuers.

**How it showed.** 0.2.0 had saved a forbid with `like "*${jndi:*}*"`. After the upgrade, `apply` refused its unchanged file, and neither `undo` nor `replay` could bring it back.

**Cause.** [The fix of EV18](ev18-forbid-in-route-syntax.md) made a router's syntax invalid in any forbid, saved or not, and took some real patterns for routes.

**Fix.** Such a rule is valid again, with a warning. The keeper refuses only a new text, in an edit that is neither a repeat nor an undo (`admin/routes.go`). A rule that arrives with a weight was read from a cluster, which is how `replay` passes.
Patterns for injections, such as `${…}`, `{{…}}` and `*/<script*`, are no longer taken for routes.

**Tests.** `TestOnlyANewForbidIsRefusedForARoutersSyntax` and `TestANewForbidInARoutersSyntaxIsFound`.

**Cost.** A dry run of `apply` only warns of a forbid that the keeper will refuse.
