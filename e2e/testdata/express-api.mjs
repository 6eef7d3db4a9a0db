// An Express app that passes every call on to an API. Its arguments are its port, the API's address, and a gate's URL if it is to have the middleware.
import http from "node:http";
import { createRequire } from "node:module";
import { pipeline } from "node:stream";
import { Gates, middleware } from "../../client/typescript/dist/src/index.js";

const express = createRequire(new URL("../../client/typescript/", import.meta.url))("express");
const [port, api, gate] = process.argv.slice(2);
const app = express();
if (gate) app.use(middleware(new Gates({ urls: [gate] })));
app.use((request, response) => {
  const headers = { ...request.headers, connection: "close" };
  const call = http.request(`http://${api}`, { method: request.method, path: request.url, headers, agent: false }, (answer) => {
    delete answer.headers["transfer-encoding"];
    response.writeHead(answer.statusCode, answer.headers).flushHeaders();
    pipeline(answer, response, () => {});
  });
  request.pipe(call.on("error", () => response.destroy()));
});
app.listen(Number(port), "127.0.0.1");
