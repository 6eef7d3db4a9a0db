// Elements are built, never parsed from strings, so nothing that a tenant names can become markup.

export const $ = (selector, within = document) => within.querySelector(selector);

// h("p.hint", {title: "…"}, "text", child) makes an element. False children are skipped.
export const h = (spec, ...rest) => make("http://www.w3.org/1999/xhtml", spec, rest);
export const svg = (spec, ...rest) => make("http://www.w3.org/2000/svg", spec, rest);

function make(namespace, spec, rest) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElementNS(namespace, tag);
  element.classList.add(...classes.filter(Boolean));
  for (const part of rest.flat(Infinity)) {
    if (part?.constructor === Object) set(element, part);
    else if (part || part === 0) element.append(part);
  }
  return element;
}

export function set(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
}

// show replaces a panel's result, unless that would change nothing but the user's selection.
export function show(panel, ...children) {
  const result = $(".result", panel), next = h("div.result", children);
  if (next.innerHTML !== result.innerHTML) result.replaceChildren(...next.childNodes);
}

export const failure = (error) => h(error.code === "permission_denied" ? "p.hint" : "p.error", error.message);

export const number = (n) => Number(n ?? 0).toLocaleString("en");
export const count = (n, noun) => `${number(n)} ${noun}${Number(n) === 1 ? "" : "s"}`;

export function span(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 10e3) return `${+(ms / 1e3).toFixed(1)} s`;
  if (ms < 60e3) return `${Math.round(ms / 1e3)} s`;
  if (ms < 3600e3) return `${Math.round(ms / 60e3)} min`;
  return ms < 48 * 3600e3 ? `${Math.round(ms / 3600e3)} h` : `${Math.round(ms / 86400e3)} days`;
}

export const tenantLink = (id) => h("a", { href: `?${new URLSearchParams({ tenant: id })}` }, id);

export const table = (headings, rows) => h("table", h("tr", headings.map((text) => h("th", text))), rows);

// bar draws fractions side by side, by their classes. The page's policy forbids style attributes, but not this.
export function bar(fractions) {
  return h("div.bar", Object.entries(fractions).map(([name, fraction]) => {
    const piece = h(`i.${name}`);
    piece.style.width = `${100 * (fraction || 0)}%`;
    return piece;
  }));
}

// answerForm shows what ask makes of a form when that is sent. An answer stays only while the form shows what it is for.
export function answerForm(form, ask) {
  let turn = 0;
  form.oninput = () => {
    turn++;
    show(form);
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    const mine = ++turn, isLatest = () => mine === turn;
    const answer = await ask(Object.fromEntries(new FormData(form)), isLatest).catch(failure);
    if (isLatest()) show(form, answer);
  };
}

// hintText puts dots where a key's hint leaves the key out, which is after any prefix.
export const hintText = (hint) => hint.replace(/^(\w+_(?=.{4}$))?/, "$1…");
