// Reads an Express app's lists of handlers, as releases 4 and 5 have them. It runs none of the app's own code.

export type App = { request?: object; parent?: App; _router?: Router; router?: Router };
export type Router = { stack?: Layer[] };
type Handler = (request: object, response: object, next: () => void) => void;
type Layer = Match & { handle: Handler; route?: Router; method?: string; match(path: string): boolean | Match };

/** The part of a path at which a handler is mounted, and the parameters in it. */
type Match = { path: string; params: object };
export type Mounted = Match & { handler: object; app?: App };

export const atRoot: Match = { path: "", params: {} };

export function isApp(value: unknown): value is App {
  return typeof value === "function" && "handle" in value && "request" in value && value.request instanceof Object;
}

/** Other handlers, such as Connect's apps, have a `stack` of another kind. */
function isRouter(handler: object): handler is Router {
  const { stack } = handler as Router;
  return Array.isArray(stack) && stack.every((layer) => typeof layer?.match === "function");
}

/** Returns the handlers that an app, its routers and its mounted apps have in `use` for a path. */
export function usedAt(app: App, path: string, outer = atRoot, router = routerOf(app)): Mounted[] {
  return (router.stack ?? []).flatMap((layer) => {
    const handlers = layer.route ? routersOn(layer.route) : [layer.handle];
    const match = handlers.length > 0 && layer.match(path);
    if (!match) return [];
    const own = layer.route ? atRoot : match === true ? layer : match; // a route takes nothing off the path
    const mount = { path: outer.path + own.path, params: { ...outer.params, ...own.params } };
    const rest = path.slice(own.path.length).replace(/^\/?/, "/");
    return handlers.flatMap((handler) => {
      const inner = appIn(handler);
      if (inner) return usedAt(inner, rest, mount);
      return isRouter(handler) ? usedAt(app, rest, mount, handler) : [{ ...mount, handler, app }];
    });
  });
}

/** Returns the routers and apps to which a route gives a GET. */
function routersOn({ stack = [] }: Router): Handler[] {
  return stack.filter(({ method = "get", handle }) => method === "get" && (isRouter(handle) || isApp(handle))).map(({ handle }) => handle);
}

/** Returns every handler under some routers or routes that is not itself a router or an app. */
export function handlersOf(routers: Router[]): Set<object> {
  const [found, searched] = [new Set<object>(), new Set(routers)];
  for (const { stack = [] } of searched) {
    for (const { handle, route } of stack) {
      const inner = appIn(handle);
      if (route) searched.add(route);
      else if (inner) searched.add(routerOf(inner));
      else if (isRouter(handle)) searched.add(handle);
      else found.add(handle);
    }
  }
  return found;
}

export function isOnRoute(handler: object, route: unknown): boolean {
  return route instanceof Object && isRouter(route) && handlersOf([route]).has(handler);
}

/** Express 4 throws when it is asked for `router`. */
export function routerOf(app: App): Router {
  return ("lazyrouter" in app ? app._router : app.router) ?? {};
}

const mountedApps = new WeakMap<Handler, App>();

function appIn(handler: Handler): App | undefined {
  if (handler.name !== "mounted_app") return isApp(handler) ? handler : undefined;
  const app = mountedApps.get(handler) ?? probe(handler);
  if (app) mountedApps.set(handler, app);
  return app;
}

/**
 * Express keeps a mounted app in a closure. That gives a request the app's prototype before any handler runs, so it is stopped there.
 * Express 4 may still hand the request back in a later turn, where nothing could catch an error.
 */
function probe(handler: Handler): App | undefined {
  let [app, hasReturned]: [App | undefined, boolean] = [undefined, false];
  const setPrototypeOf = (_: object, prototype: { app?: App }) => {
    app ??= prototype.app;
    return hasReturned;
  };
  const get = (request: object, name: string) => (app && !hasReturned ? stop() : Reflect.get(request, name));
  try {
    handler(new Proxy({ url: "/", app: { request: {}, response: {} } }, { setPrototypeOf, get }), { setHeader() {} }, () => {});
  } catch {
    // as it was meant to
  }
  hasReturned = true;
  return app;
}

/** Express 4 catches the first error, and would take it to the app's error handlers. */
function stop(): never {
  throw new Error("this is no request");
}
