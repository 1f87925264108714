import { randomInt } from "node:crypto";

const DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

function formatBase62(value: number, digitCount: number): string {
  let text = "";
  for (let rest = value; text.length < digitCount; rest = Math.floor(rest / 62)) {
    text = DIGITS.charAt(rest % 62) + text;
  }
  return text;
}

/** Returns a time-ordered ID, which spares the nodes a search of their older index files. */
export function mintId(region: string): string {
  return `${region}.${formatBase62(Date.now(), 8)}-${formatBase62(randomInt(62 ** 6), 6)}${formatBase62(randomInt(62 ** 7), 7)}`;
}

/** Returns a new ID for an adjustment, capture or void of the hold `relatedId`, or for a refund of the payment `relatedId`. */
export function mintFollowUpId(relatedId: string): string {
  return mintId(relatedId.split(".", 1).join());
}
