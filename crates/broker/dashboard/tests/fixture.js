/** A real cluster with mutual TLS, and its live page in Chromium. WALBROKER_TEST_BINARY names the binary. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

/** Only a failing test waits this long. */
const TIMEOUT_MS = 60_000;
const RETRY_DELAY_MS = 200;

export const binary = process.env.WALBROKER_TEST_BINARY ?? "walbroker";
export const cwd = mkdtempSync(join(tmpdir(), "walbroker-browser-"));

/**
 * Starts the test file's only cluster with further `flags` of `cluster up`, and opens an empty page.
 * @param {string[]} flags
 */
export async function startCluster(...flags) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  });
  const parameters = ["cluster", "up", "--tls", "--json", ...flags];
  const supervisor = spawn(binary, parameters, { cwd, stdio: ["ignore", "pipe", "inherit"] });
  process.on("exit", () => supervisor.kill());
  after(async () => {
    await browser.close();
    supervisor.kill();
    await once(supervisor, "exit");
    rmSync(cwd, { recursive: true });
  });
  const [description] = await once(createInterface(supervisor.stdout), "line");
  /** @type {{ live_page: string, nodes: { name: string, pid: number }[] }} */
  const cluster = JSON.parse(description);
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => assert.fail(error));
  return { cluster, page };
}

/** @type {(...parameters: string[]) => string} */
export function runCommand(...parameters) {
  return execFileSync(binary, parameters, { cwd, encoding: "utf8" }).trim();
}

/**
 * Repeats `check` until its assertions hold. The page and a command each show a recent state, so one
 * comparison can fall between two refreshes.
 * @type {(check: () => Promise<void>) => Promise<void>}
 */
export async function waitUntilPassed(check) {
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (!(error instanceof assert.AssertionError) || Date.now() > deadline) throw error;
      await setTimeout(RETRY_DELAY_MS);
    }
  }
}
