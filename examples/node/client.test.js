// Runs against the cluster of `language_clients::node_client_passes_its_tests`.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { Metadata, Server, ServerCredentials, status } from "@grpc/grpc-js";
import { Client } from "./client.js";

const { WALBROKER_TEST_GATEWAYS = "", WALBROKER_TEST_TLS_DIRECTORY: tlsDirectory } = process.env;

for (const isCommitted of [false, true]) {
  test(`no append overtakes a failed one, with isCommitted = ${isCommitted}`, async (context) => {
    const client = new Client(WALBROKER_TEST_GATEWAYS.split(","), { tlsDirectory });
    context.after(() => client.close());
    const { timeline } = await client.callUnary("CreateTimeline", { timeline: randomBytes(16).toString("hex") });
    const writer = await client.openWriter(timeline);
    const callUnary = client.callUnary.bind(client);
    const timeOut = async (/** @type {string} */ method, /** @type {object} */ request) => {
      if (isCommitted) {
        await callUnary(method, request);
      }
      throw Object.assign(new Error("timeout"), { code: status.DEADLINE_EXCEEDED });
    };
    context.mock.method(client, "callUnary", timeOut, { times: 1 });

    const records = ["first;", "first;", "second;"].map((text) => Buffer.from(text));
    await Promise.all(records.map((record) => assert.rejects(writer.append(record), /timeout/)));
    await assert.rejects(writer.append(records[2]), /repeated first/);
    await Promise.all(records.map((record) => writer.append(record)));

    let log = "";
    for await (const data of client.subscribe(timeline, 0n)) {
      log += data;
      if (log.length >= writer.endLsn) {
        break;
      }
    }
    assert.equal(log, records.join(""));
  });
}

/**
 * Runs a scripted gateway, and returns its client.
 * @param {import("node:test").TestContext} context
 * @param {string} method
 * @param {(call: any, callback: any) => void} handler
 * @param {number} timeoutMs
 */
async function connectToScript(context, method, handler, timeoutMs) {
  const server = new Server();
  const type = method === "Subscribe" ? "serverStream" : "unary";
  server.register(`/walbroker.v1.Gateway/${method}`, handler, Buffer.from, Buffer.from, type);
  const port = await new Promise((resolve) => {
    server.bindAsync("127.0.0.1:0", ServerCredentials.createInsecure(), (_, port) => resolve(port));
  });
  const client = new Client([`127.0.0.1:${port}`], { timeoutMs });
  context.after(() => {
    client.close();
    server.forceShutdown();
  });
  return client;
}

function buildRefusal(code = status.UNAVAILABLE) {
  const metadata = new Metadata();
  metadata.set("walbroker-reason", "any");
  return { code, details: "the cause", metadata };
}

for (const timeoutMs of [30_000, Number.MAX_SAFE_INTEGER]) {
  test(`concurrent calls retry on a new connection, with timeoutMs = ${timeoutMs}`, async (context) => {
    let firstPeer = "";
    const client = await connectToScript(
      context,
      "DescribeTimeline",
      (call, callback) => {
        firstPeer ||= call.getPeer();
        callback(call.getPeer() === firstPeer ? buildRefusal() : null, "");
      },
      timeoutMs,
    );
    const responses = await Promise.all([1, 2, 3].map(() => client.callUnary("DescribeTimeline", {})));
    assert.equal(responses.length, 3);
  });
}

test("a timeout throws the last answer", async (context) => {
  let callCount = 0;
  const client = await connectToScript(
    context,
    "DescribeTimeline",
    (_, callback) => callCount++ === 0 && callback(buildRefusal(status.RESOURCE_EXHAUSTED)),
    5000,
  );
  await assert.rejects(client.callUnary("DescribeTimeline", {}), /the cause/);
});

test("a subscription outlasts its timeout while the gateway answers", async (context) => {
  const endTime = Date.now() + 6000;
  const client = await connectToScript(
    context,
    "Subscribe",
    (call) => (Date.now() < endTime ? call.emit("error", buildRefusal()) : call.end()),
    4000,
  );
  assert.equal((await client.subscribe("", 0n).next()).done, true);
});
