/** Drives the live page of a real cluster in Chromium. WALBROKER_TEST_BINARY names the binary. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const binary = process.env.WALBROKER_TEST_BINARY ?? "walbroker";
const cwd = mkdtempSync(join(tmpdir(), "walbroker-browser-"));
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});
const supervisor = spawn(binary, ["cluster", "up", "--json"], { cwd, stdio: ["ignore", "pipe", "inherit"] });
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

/** @type {(...parameters: string[]) => string} */
function runCommand(...parameters) {
  return execFileSync(binary, parameters, { cwd, encoding: "utf8" }).trim();
}

/** @type {(name: string, signal: NodeJS.Signals) => void} */
function signalNode(name, signal) {
  const node = cluster.nodes.find((candidate) => candidate.name === name);
  assert.ok(node);
  process.kill(node.pid, signal);
}

const [smallTimeline, largeTimeline] = runCommand("timeline", "create", "--count=2").split("\n");
runCommand("timeline", "append", smallTimeline, "x".repeat(1234));
runCommand("timeline", "append", largeTimeline, "x".repeat(56789));

const page = await browser.newPage();
page.setDefaultTimeout(60_000);
page.on("pageerror", (error) => assert.fail(error));
await page.goto(cluster.live_page);

test("shows the racks, the plots and the worst timeline", async () => {
  await page.locator('.node[data-state="ok"]').nth(3).waitFor();
  assert.deepEqual(await page.locator(".rack h3").allTextContents(), ["rack-1", "rack-2", "rack-3"]);
  await page.locator("#plot-retained strong", { hasText: "56.7 KiB" }).waitFor();
  await page.locator('#plot-retained .line[d*="L"]').waitFor({ state: "attached" });
  assert.deepEqual(await page.locator("#ranking a").allTextContents(), [largeTimeline, smallTimeline]);
});

test("follows the positions of the selected timeline", async () => {
  await page.getByRole("link", { name: smallTimeline }).click();
  await page.locator("#positions td", { hasText: "1,234" }).nth(6).waitFor();
  runCommand("timeline", "append", smallTimeline, "x");
  await page.locator("#positions td", { hasText: "1,235" }).nth(6).waitFor();
});

test("ranks by the selected metric", async () => {
  const unconsumedTimeline = runCommand("timeline", "create", "--external-consumer=5000");
  runCommand("timeline", "append", unconsumedTimeline, "unconsumed");
  await page.getByLabel("Ranking metric").selectOption("delivery_lag");
  const firstRow = page.locator("#ranking tbody tr:first-child", { hasText: unconsumedTimeline });
  await firstRow.getByText("incomplete").waitFor();
});

test("explains an invalid timeline id", async () => {
  await page.getByLabel("Timeline id").fill("not-an-id");
  await page.keyboard.press("Enter");
  await page.getByText("expected 32 hexadecimal digits").waitFor();
});

test("shows markup in a rack name as text", async () => {
  await page.route("**/api/fleet*", async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ body: body.replaceAll("rack-2", "<i>rack</i>") });
  });
  await page.getByRole("heading", { name: "<i>rack</i>" }).waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

test("marks a silent node and its timelines as stale", async () => {
  signalNode("log-node-2", "SIGSTOP");
  await page.locator('#node-2[data-state="stale"]').waitFor();
  await page.getByText("Timelines with a stale report").waitFor();
  signalNode("log-node-2", "SIGCONT");
  await page.locator('#node-2[data-state="ok"]').waitFor();
});

test("marks the view as stale while the broker is silent, and recovers after its restart", async () => {
  signalNode("broker-1", "SIGSTOP");
  await page.getByText("The view is stale").waitFor();
  signalNode("broker-1", "SIGKILL");
  await page.locator('#connection[data-state="live"]').waitFor();
  await page.locator('.node[data-state="ok"]').nth(3).waitFor();
});
