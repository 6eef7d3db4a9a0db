import type { DescMessage } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";

/** In these messages, no tenant means every tenant. */
const widensWithoutTenant = /^(List\w+Request|Rule|RuleRef)$/;

/** @internal Refuses what protobuf would drop in silence. A request without its `dry_run` or its tenant does more than was meant. */
export function refuseSlips(type: DescMessage, input: unknown): void {
  if (typeof input !== "object" || input === null) return;
  for (const [name, value] of Object.entries(input)) {
    if (name === "$typeName" || name === "$unknown") continue;
    const member = type.members.find(({ localName }) => localName === name);
    if (!member) throw unknownField(type.name, name);
    if (value === undefined || value === null) {
      if (name === "tenant" && widensWithoutTenant.test(type.name)) throw new ConnectError(`the tenant of ${type.name} is ${value}: to mean every tenant, leave it out`, Code.InvalidArgument);
    } else if (member.kind === "oneof") {
      const chosen = member.fields.find(({ localName }) => localName === value.case);
      if (!chosen && value.case !== undefined) throw unknownField(type.name, value.case);
      if (chosen?.message) refuseSlips(chosen.message, value.value);
    } else if (member.message) {
      for (const each of member.fieldKind === "message" ? [value] : Object.values(value)) refuseSlips(member.message, each);
    }
  }
}

/** @internal */
export function unknownField(type: string, name: string): ConnectError {
  return new ConnectError(`${type} has no field ${name}: names are in camelCase`, Code.InvalidArgument);
}
