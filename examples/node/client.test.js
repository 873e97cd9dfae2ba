// Runs against the cluster of `language_clients::node_client_passes_its_tests`.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { status } from "@grpc/grpc-js";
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
