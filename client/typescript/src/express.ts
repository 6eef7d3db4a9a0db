// Reads an Express app's lists of handlers, as releases 4 and 5 have them. It runs none of the app's own code.

export type App = { request?: object; parent?: App; _router?: Router; router?: Router };
type Router = { stack?: Layer[] };
type Handler = ((request: object, response: object) => void) & App & Router;
type Layer = Match & { handle: Handler; route?: Router; match(path: string): boolean | Match };

/** The part of a path at which a handler is mounted, and the parameters in it. */
type Match = { path: string; params: object };
export type Mounted = Match & { handler: object; app?: App };

export const atRoot: Match = { path: "", params: {} };

/** Returns the handlers that an app, its routers and its mounted apps have in `use` for a path. */
export function usedAt(app: App, path: string, outer = atRoot, router = routerOf(app)): Mounted[] {
  return (router.stack ?? []).flatMap((layer) => {
    const match = !layer.route && layer.match(path);
    if (!match) return [];
    const own = match === true ? layer : match;
    const mount = { path: outer.path + own.path, params: { ...outer.params, ...own.params } };
    const [inner, rest] = [appIn(layer.handle), path.slice(own.path.length).replace(/^\/?/, "/")];
    if (inner) return usedAt(inner, rest, mount);
    return layer.handle.stack ? usedAt(app, rest, mount, layer.handle) : [{ ...mount, handler: layer.handle, app }];
  });
}

/** Returns every handler of some apps, those of routes too. */
export function handlersOf(apps: App[]): Set<object> {
  const found = new Set<object>();
  const search = ({ stack = [] }: Router): void => {
    for (const { handle, route } of stack) {
      if (found.has(handle)) continue;
      found.add(handle);
      const inner = appIn(handle);
      search(route ?? (inner ? routerOf(inner) : handle));
    }
  };
  apps.map(routerOf).forEach(search);
  return found;
}

/** Express 4 throws when it is asked for `router`. */
function routerOf(app: App): Router {
  return ("lazyrouter" in app ? app._router : app.router) ?? {};
}

/** Express keeps a mounted app in a closure. That gives a request the app's prototype before any handler runs, so it is stopped there. */
function appIn(handler: Handler): App | undefined {
  if (handler.name !== "mounted_app") return handler.request ? handler : undefined;
  let app: App | undefined;
  const setPrototypeOf = (_: object, prototype: { app?: App }) => {
    app = prototype.app;
    return false;
  };
  try {
    handler(new Proxy({ url: "/" }, { setPrototypeOf, get: (request, name) => (app ? stop() : Reflect.get(request, name)) }), { setHeader() {} });
  } catch {
    // as it was meant to
  }
  return app;
}

/** Express 4 catches the first error, and would take it to the app's error handlers. */
function stop(): never {
  throw new Error("this is no request");
}
