// The client of Tollgate for Node. docs/typescript.md is its guide.
export * from "./admin.js";
export type { Costs } from "./costs.js";
export * from "./gates.js";
export * from "./keys.js";
export * from "./middleware.js";
export { guardUpgrades, type UpgradeGuard, type UpgradeOptions } from "./upgrades.js";
export { Code, ConnectError } from "@connectrpc/connect";
export * as api from "./gen/index.js";
