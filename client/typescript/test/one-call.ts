// Prints what a guarded Express app answers to one call. TestExpressServesOnlyWhatWasDecided in e2e/ runs this.
import { once } from "node:events";
import http from "node:http";
import net, { type AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import express from "express";
import { Gates, guardUpgrades, middleware } from "../src/index.js";

const serve: express.Handler = (_, response) => void response.end("secret");
const guard = middleware(new Gates({ urls: [new URL(process.env.CHECKS!).origin] }));
const app = express().use(guard);
app.get("/admin", serve).use("/refunds", express.Router({ caseSensitive: true, strict: true }).get("/", serve));
const server = http.createServer(app).listen(0, "127.0.0.1");
server.on("upgrade", (_, socket) => socket.end("secret"));
guardUpgrades(server, guard);
await once(server, "listening");

const [path, upgrade] = process.argv.slice(2);
const socket = net.connect((server.address() as AddressInfo).port, "127.0.0.1");
socket.write(`GET ${path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer ${process.env.KEY}\r\nConnection: ${upgrade ? `upgrade\r\nUpgrade: ${upgrade}` : "close"}\r\n\r\n`);
console.log(await text(socket));
process.exit();
