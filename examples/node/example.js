// Appends standard input to a timeline, and prints what a subscription receives.
// Usage: node example.js HOST:PORT[,HOST:PORT...] TIMELINE [TLS_DIRECTORY]

import { pipeline } from "node:stream/promises";
import { Client } from "./client.js";

const [gateways, timeline, tlsDirectory] = process.argv.slice(2);
const client = new Client(gateways.split(","), { tlsDirectory });
const writer = await client.openWriter(timeline);

async function appendInput() {
  for await (const data of process.stdin) {
    await writer.append(data);
  }
}

await Promise.all([pipeline(client.subscribe(timeline, writer.endLsn), process.stdout), appendInput()]);
client.close();
