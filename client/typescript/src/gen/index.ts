export * from "./tollgate/v1/admin_pb.js";
export * from "./tollgate/v1/change_pb.js";
export * from "./tollgate/v1/events_pb.js";
export * from "./tollgate/v1/region_pb.js";
export * from "./tollgate/v1/shadow_pb.js";
export * from "./tollgate/v1/usage_pb.js";
