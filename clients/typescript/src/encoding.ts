import { inspect } from "node:util";
import { create, ScalarType, toBinary, type DescField, type DescMessage, type DescOneof } from "@bufbuild/protobuf";
import { InvalidRequestError } from "./errors.js";

/** A larger operation would break the stream that all calls share. */
export const MAX_REQUEST_SIZE = 1 << 20;

const BIGINT_TYPES: unknown[] = [ScalarType.INT64, ScalarType.UINT64, ScalarType.FIXED64];

/** Returns the wire format of a request, or throws InvalidRequestError. */
export function encodeRequest(schema: DescMessage, request: object): Uint8Array {
  const copy = copyMessage(schema, request);
  let encoded: Uint8Array;
  try {
    encoded = toBinary(schema, create(schema, copy));
  } catch (cause) {
    throw new InvalidRequestError((cause as Error).message, { cause });
  }
  if (encoded.length > MAX_REQUEST_SIZE) {
    throw new InvalidRequestError(`request has ${encoded.length} bytes, the limit is ${MAX_REQUEST_SIZE}`);
  }
  return encoded;
}

/**
 * Returns a plain object with the fields of `message`, those that are getters or inherited included. Rejects what the encoder would silently
 * drop or convert: a misspelled field, an amount that is no bigint, a Date, and half of a surrogate pair.
 */
export function copyMessage(schema: DescMessage, message: unknown, label = schema.name): Record<string, unknown> {
  if (Object.prototype.toString.call(message) !== "[object Object]") throw newTypeError(label, message, `an object with the fields of ${schema.name}`);
  const source = message as Record<string, unknown>;
  const copy: Record<string, unknown> = {};
  for (const member of schema.members) {
    const value = source[member.localName];
    if (value !== undefined) copy[member.localName] = member.kind === "oneof" ? copyVariant(member, value) : copyField(member, value);
  }
  for (const name in source) {
    if (Object.hasOwn(copy, name) || source[name] === undefined) continue;
    if (name !== "$typeName" && name !== "$unknown") {
      throw new InvalidRequestError(`${schema.name} has no field ${name}, expected one of ${schema.members.map((member) => member.localName).join(", ")}`);
    }
    copy[name] = source[name];
  }
  // The value of such an object is in private fields, as in a class for times.
  if (!isPlainObject(source) && Object.keys(copy).length === 0 && !schema.members.some((member) => member.localName in source)) {
    throw newTypeError(label, message, `an object with the fields of ${schema.name}`);
  }
  return copy;
}

/** Also accepts an object of another realm, as in a test runner's sandbox. */
function isPlainObject(value: unknown): value is object {
  if (typeof value !== "object" || value === null) return false;
  const prototype = Object.getPrototypeOf(value) as object | null;
  return prototype === null || (Object.getPrototypeOf(prototype) === null && Object.hasOwn(prototype, "isPrototypeOf"));
}

function copyVariant(oneof: DescOneof, variant: unknown): object {
  const { case: name, value } = (variant ?? {}) as { case?: unknown; value?: unknown };
  const field = oneof.fields.find((candidate) => candidate.localName === name);
  if (field !== undefined) return { case: name, value: copyValue(field, value) };
  if (isPlainObject(variant) && Object.values(variant).every((part) => part === undefined)) return { case: undefined };
  throw newTypeError(oneof.localName, variant, `a value and its case, which is one of ${oneof.fields.map((candidate) => candidate.localName).join(", ")}`);
}

function copyField(field: DescField, value: unknown): unknown {
  if (field.fieldKind === "list") {
    if (!Array.isArray(value)) throw newTypeError(field.localName, value, "an array");
    return Array.from(value, (element) => copyValue(field, element));
  }
  if (field.fieldKind !== "map") return copyValue(field, value);
  if (!isPlainObject(value)) throw newTypeError(field.localName, value, "a plain object");
  return Object.fromEntries(Object.entries(value).map(([key, element]) => [validateText(field, key), copyValue(field, element)]));
}

function copyValue(field: DescField, value: unknown): unknown {
  if (field.message !== undefined) {
    return copyMessage(field.message, value, field.localName);
  } else if (field.scalar === ScalarType.STRING) {
    validateText(field, value);
  } else if (field.scalar === ScalarType.BOOL && typeof value !== "boolean") {
    throw newTypeError(field.localName, value, "a boolean");
  } else if (BIGINT_TYPES.includes(field.scalar) && typeof value !== "bigint") {
    throw newTypeError(field.localName, value, "a bigint");
  } else if (field.enum !== undefined && (typeof value !== "number" || !(value in field.enum.value))) {
    throw newTypeError(field.localName, value, `a member of the enum ${field.enum.name}`);
  }
  return value;
}

function validateText(field: DescField, value: unknown): string {
  if (typeof value !== "string" || !value.isWellFormed()) throw newTypeError(field.localName, value, "a well-formed string");
  return value;
}

function newTypeError(name: string, value: unknown, expected: string): InvalidRequestError {
  const text = typeof value === "string" ? value : inspect(value, { depth: 0, breakLength: Infinity });
  return new InvalidRequestError(`${name} is the ${typeof value} ${text.slice(0, 128)}, expected ${expected}`);
}
