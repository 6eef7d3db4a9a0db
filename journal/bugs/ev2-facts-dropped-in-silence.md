# EV2: a gate dropped amounts, costs and attributes in silence

**Fixed,** in every format.

**Found by** an outside test of everyday use, on the configs that `init` writes.

**How it showed.** A payment of 5,000,000 with no session passed the manual's own forbid, while `explain` said 403. A limit of 40 items with `costFromCall` allowed 1,200. Both were saved with no warning.
`tollgate dev` and the lab set `trust_facts`, so it first failed in production.

**Cause.** A listener without `trust_facts` threw those facts away as it read the call. The gate's own proxy always did.

**Fix.** Such a listener now keeps them apart, as *claims* (`policy/claims.go`). The call is decided without them, and then judged once more as if they were true.
If that changes whether it is allowed, or what an enforced limit charges, or to which subject, it gets 400, with a detail that names `trust_facts`. So a claim can only refuse its own call.
A malformed claim refuses the call only if a rule asks for that very fact, or an enforced limit goes by it.
The first fix lumped them together, so `Tollgate-Amount: 1.5` got 400 under a limit that needed only a cost or an attribute.

Gates tell keepers whether they have such a listener, and an edit with a rule or a limit that needs facts warns of it. A gate also logs a warning, every ten minutes at most, while tenants' calls bring claims.

**What else was considered.**

- Believing the headers by default would let callers choose their own facts.
- Refusing every call on which a rule would read a fact, sent or not, would refuse calls that are answered rightly today.
- Rejecting the edit would not cover a gate that starts later, nor allow for a cluster whose gates differ on purpose.
- A new reason would have been unknown to older clients and to the proxies' configs.

**Tests.** `TestAFactThatIsNeededAndNotBelievedRefusesTheCall` sends fourteen calls through each of five listeners. `TestAnEditThatNeedsFactsWarnsOfAGateThatIgnoresThem` has the warning.
The first replaces `TestFactsAreIgnoredUnlessTrusted`, which asserted the bug.

**Cost.** A call with claims runs its rules twice. A deployment that sent needed facts to such a gate now sees 400 until it sets `trust_facts`.

**What it does not do.** A fact that nobody sends is absent, as at any gate. Shadows and usage go without claims. A gate of an older release neither refuses nor reports its setting.

**UD9 is this fix, at the gate's own proxy.** An outside check of clients' records against the promises found it. Under a limit with `costFromCall`, a caller's `Tollgate-Cost: 50` gets 400 there, and no setting lifts that, since that listener never believes facts.
0.2.0 promised to ignore the header, and nginx, HAProxy, Caddy and Traefik drop it and have the call charged 1. We have not changed it: to ignore the header would bring the silent undercharge back at that listener, and the caller can leave it out.
