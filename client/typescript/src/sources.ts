// Guesses from a function's text whether it calls a guard. To run it and see would serve the call.

/** Reports whether a listener makes a response for its socket, as one must that calls a guard itself. */
export function followsRecipe(listener: Function): boolean {
  return [".assignSocket(", ".detachSocket("].every((step) => String(listener).includes(step));
}

/** Reports whether a handler gives another function just its own three arguments, as most wrappers do. Libraries that do so also catch its errors. */
export function isWrapper(handler: object): boolean {
  const { parameters, body } = read(handler);
  return (parameters.length === 3 || parameters[0]!.startsWith("...")) && body.includes(`(${parameters})`) && !body.includes(".catch(");
}

/** Reports whether a handler gives its request and response to another function, or its text does not say. */
export function mayPassOn(handler: object): boolean {
  const { parameters, body } = read(handler);
  if (parameters[0]!.startsWith("...") || /\[nativecode\]|\barguments\b/.test(body)) return true;
  const isForParser = (rest: string) => /^,\w+,\w/.test(rest); // body-parser's function takes more than a guard does
  return body.split(parameters.slice(0, 2).join()).slice(1).some((rest) => parameters.length > 1 && /^[,)]/.test(rest) && !isForParser(rest));
}

function read(handler: object): { parameters: string[]; body: string } {
  const text = Function.prototype.toString.call(handler).replace(/\s/g, "").replaceAll(",)", ")");
  const [, parameters = "", body = text] = /^[\w$]*\((.*?)\)(.*)/.exec(text) ?? [];
  return { parameters: parameters.split(","), body };
}
