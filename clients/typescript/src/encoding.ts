import { create, ScalarType, toBinary, type DescField, type DescMessage, type MessageInitShape } from "@bufbuild/protobuf";
import { InvalidRequestError } from "./errors.js";

/** A larger operation would break the stream that all calls share. */
export const MAX_REQUEST_SIZE = 1 << 20;

const BIGINT_TYPES: unknown[] = [ScalarType.INT64, ScalarType.UINT64, ScalarType.FIXED64];

/** Returns the wire format of a request, or throws InvalidRequestError. */
export function encodeRequest<Schema extends DescMessage>(schema: Schema, request: MessageInitShape<Schema>): Uint8Array {
  validateMessage(schema, request);
  let encoded: Uint8Array;
  try {
    encoded = toBinary(schema, create(schema, request));
  } catch (cause) {
    throw new InvalidRequestError((cause as Error).message, { cause });
  }
  if (encoded.length > MAX_REQUEST_SIZE) {
    throw new InvalidRequestError(`request has ${encoded.length} bytes, the limit is ${MAX_REQUEST_SIZE}`);
  }
  return encoded;
}

/** Rejects what the encoder would silently drop or convert: a misspelled field, an amount that is no bigint, and half of a surrogate pair. */
export function validateMessage(schema: DescMessage, message: unknown): void {
  if (typeof message !== "object" || message === null) {
    throw new InvalidRequestError(`${schema.name} is ${String(message)}, expected an object`);
  }
  for (const [name, value] of Object.entries(message) as [string, unknown][]) {
    if (value === undefined || name === "$typeName" || name === "$unknown") continue;
    const field = Object.hasOwn(schema.field, name) ? schema.field[name] : undefined;
    if (field !== undefined) {
      validateField(field, value);
    } else if (schema.oneofs.some((oneof) => oneof.localName === name)) {
      const variant = value as { case?: string; value?: unknown };
      validateMessage(schema, { [variant.case ?? name]: variant.value });
    } else {
      throw new InvalidRequestError(`${schema.name} has no field ${name}, expected one of ${Object.keys(schema.field).join(", ")}`);
    }
  }
}

function validateField(field: DescField, value: unknown): void {
  if (field.fieldKind === "list") {
    if (!Array.isArray(value)) throw newTypeError(field, value, "an array");
    for (const element of value) validateValue(field, element);
  } else if (field.fieldKind === "map") {
    if (Object.prototype.toString.call(value) !== "[object Object]") throw newTypeError(field, value, "a plain object");
    for (const [key, element] of Object.entries(value as object)) {
      validateText(field, key);
      validateValue(field, element);
    }
  } else {
    validateValue(field, value);
  }
}

function validateValue(field: DescField, value: unknown): void {
  if (field.message !== undefined) {
    validateMessage(field.message, value);
  } else if (field.scalar === ScalarType.STRING) {
    validateText(field, value);
  } else if (field.scalar === ScalarType.BOOL && typeof value !== "boolean") {
    throw newTypeError(field, value, "a boolean");
  } else if (BIGINT_TYPES.includes(field.scalar) && typeof value !== "bigint") {
    throw newTypeError(field, value, "a bigint");
  } else if (field.enum !== undefined && (typeof value !== "number" || !(value in field.enum.value))) {
    throw newTypeError(field, value, `a member of the enum ${field.enum.name}`);
  }
}

function validateText(field: DescField, value: unknown): void {
  if (typeof value !== "string" || !value.isWellFormed()) throw newTypeError(field, value, "a well-formed string");
}

function newTypeError(field: DescField, value: unknown, expected: string): InvalidRequestError {
  return new InvalidRequestError(`${field.localName} is the ${typeof value} ${String(value).slice(0, 128)}, expected ${expected}`);
}
