# EV16e: after the recipe for Kong, a tenant can make itself a partner

**Fixed.**

**Found by** an outside test of everyday use.

**How it shows.** A tenant's token creates a key with the scope `partners`, which passes the recipe's rule. The rule's edit warns.

**Cause.** The recipe in docs/recipes.md reserves no scope.

**Fix.** The recipe reserves it before the import.

**Test.** `TestAfterTheRecipeForKongNoTenantMakesItselfAPartner`, failed first.
