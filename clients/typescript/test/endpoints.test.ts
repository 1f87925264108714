import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { loadEndpoints, type Endpoints } from "@woodhaven/escrowdb";

const ENDPOINTS = { token: "secret", regions: { us: { nodes: [{ name: "us-1", grpc: "[::1]:7201" }] } } };

async function loadContent(content: string | Buffer): Promise<Endpoints> {
  const directory = await mkdtemp(join(tmpdir(), "escrowdb-"));
  await writeFile(join(directory, "endpoints.json"), content);
  return loadEndpoints(join(directory, "endpoints.json")).finally(() => rm(directory, { recursive: true }));
}

test("a byte order mark and CRLF change nothing", async () => {
  assert.deepEqual(await loadContent(`\ufeff${JSON.stringify(ENDPOINTS, null, 2).replaceAll("\n", "\r\n")}`), ENDPOINTS);
});

test("a bad file's error names the cause, and not the token", async () => {
  for (const [content, pattern] of [
    [Buffer.from(`\ufeff${JSON.stringify(ENDPOINTS)}`, "utf16le"), /expected JSON in UTF-8/],
    ['{"token": secret}', /syntax error/],
    [JSON.stringify({ ...ENDPOINTS, regions: {} }), /regions is empty/],
    [JSON.stringify({ ...ENDPOINTS, token: "secret\n" }), /token is missing or malformed/],
    [JSON.stringify({ ...ENDPOINTS, regions: { us: { nodes: [{ grpc: "http://a:1" }] } } }), /regions.us.nodes\[0].grpc is "http:/],
    [JSON.stringify({ ...ENDPOINTS, ca_certificate: "none" }), /no PEM certificate/],
    [JSON.stringify({ ...ENDPOINTS, revoked_certificates: ["1"] }), /40 lower-case/],
  ] as const) {
    await assert.rejects(loadContent(content), (error: Error) => pattern.test(error.message) && !error.message.includes("secret"));
  }
});
