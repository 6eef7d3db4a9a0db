// The simplest route of oddAPI, behind the middleware for Express. Its arguments are a gate's URL and a port.
import { createRequire } from "node:module";
import { Gates, middleware } from "../../client/typescript/dist/src/index.js";

const express = createRequire(new URL("../../client/typescript/", import.meta.url))("express");
const [gate, port] = process.argv.slice(2);
express()
  .use(middleware(new Gates({ urls: [gate] })))
  .use((request, response) => request.resume().on("end", () => response.end("ran")))
  .listen(Number(port), "127.0.0.1");
