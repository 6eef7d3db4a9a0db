# A rule that names a plan which does not exist

**An operator's rule is refused if the unknown plan would let calls pass. Otherwise it is saved with a warning.** It stands.

## The problem

`forbid … when { principal.plan == "fere" }` forbids nobody, and nothing shows that until the harm is done. A warning goes unread in a script or a pipeline. A tenant that is put on an unknown plan is refused already.

## The options

All were judged by reasoning.

| Option | Why, or why not |
|---|---|
| Only warn | The rule is saved, the command exits with 0, and the calls pass. |
| Refuse every rule that names an unknown plan | The manual's own example exempts `["pro", "enterprise"]`, and would fail for whoever has only the first. That rule is harmless, and a slip in it shows at once, as refused calls. |
| **Refuse where the plan can get a call refused:** a forbid asks for it, or a permit exempts it | Chosen. The compiler already works out which way a test sways a rule, for scopes. |

A plan that the same edit puts counts as existing. A plan with no tenants changes no answer, so putting it first leaves no gap.

An undo and a replay only warn, since they put back what was there, and a replay that failed would keep a restored cluster shut. A tenant's token gets neither, since it may not learn which plans exist.
Deleting a plan that a rule names is allowed, as no tenant is on it by then.
