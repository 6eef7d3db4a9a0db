# Three ways in which a call reached the API unchecked

**All are fixed,** in the gate, both middlewares and the shipped configs. A config that was copied earlier needs the same changes.

## The gRPC port said 200 to anything

gRPC says 200 even when a call fails, and a forward-auth that was pointed at that port by mistake took it for an allow. What is not gRPC now gets 415.
That alone is not enough, since some forward-auths copy the caller's method and content type. So an unknown method gets 404, which gRPC's clients read as `Unimplemented`.

## A preflight carried a body or an upgrade

A preflight needs no key, and nothing asked whether it was bare. The gate's proxy and the middlewares now take a call with a body or an upgrade for an ordinary one, which needs a key.

A forward-auth's gate cannot see the body. Withholding `Access-Control-Request-Method` from it when there is a `Content-Length` would miss HTTP/2, where a body needs no header at all. So each config bounds the body itself, and answers 413, even to a call that has a key.
nginx and Traefik take a bound of 0 for none, so theirs is one byte. Only a `GET` may upgrade.

## A caller's own X-Forwarded-Proto and X-Forwarded-Prefix reached the API

Every config now sets the scheme, and removes the other headers of that family. The middlewares always remove those that change the method or the path.

The others may be true there, if the server is behind a balancer. Express has `trust proxy` to say so. In Go, a new list of trusted proxies would have broken every server that already reads its balancer's headers in `describe`.
So the sign is that `describe` has changed the address. A server that is behind a balancer and does neither loses those headers.

The gate's proxy keeps a trusted proxy's scheme and port. It does not keep its `X-Forwarded-Host`, which some balancers pass on from the caller, and which would name a host that no rule saw.
