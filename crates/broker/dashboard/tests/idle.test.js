/** The live page with timelines that hibernate, and with one that is busy among them. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { binary, cwd, runCommand, startCluster, waitUntilPassed } from "./fixture.js";

const { cluster, page } = await startCluster(
  "--log-node-flag=--hibernation-delay=1s",
  "--page-server-flag=--checkpoint-interval=500ms",
);
const [idleTimeline] = runCommand("timeline", "create", "--count=2", "--tenant=7").split("\n");
runCommand("timeline", "append", idleTimeline, "x".repeat(1234));
await page.goto(`${cluster.live_page}#none`);

test("counts the idle timelines that the ranking omits", async () => {
  await page.getByText("Idle, and in no ranking or plot: 2 timelines").waitFor();
  await waitUntilPassed(async () => {
    assert.equal(await page.locator("#ranking a").count(), 0);
    assert.deepEqual(await page.locator(".plot strong").allTextContents(), ["0 B", "0 B", "0 B"]);
    assert.equal(await page.locator(".plot .partial").count(), 0);
  });
});

test("shows an idle timeline as healthy, with its positions and without a stream", async () => {
  await page.getByLabel("Timeline id").fill(idleTimeline);
  await page.keyboard.press("Enter");
  await page.getByText("Idle: its replicas hibernate until the next request.").waitFor();
  await page.locator("#positions td", { hasText: "1,234" }).nth(6).waitFor();
  await page.locator('#positions > .heading [data-state="ok"]').waitFor();
  for (const [name, value] of [
    ["Streaming lease", "none while the timeline is idle"],
    ["Commits", "possible, on 3 verified replicas"],
    ["Streaming", "up to date"],
  ]) {
    await page.locator(`.facts dt:text-is("${name}") + dd`, { hasText: value }).waitFor();
  }
});

test("ranks the only busy timeline and its tenant first by write rate", async (context) => {
  // Its consumer never comes, so it stays awake, and it retains more than the busy one will.
  const largeTimeline = runCommand("timeline", "create", "--tenant=8", "--external-consumer=5000");
  runCommand("timeline", "append", largeTimeline, "x".repeat(100_000));
  const busyTimeline = runCommand("timeline", "create", "--tenant=9");
  const writer = spawn(binary, ["timeline", "append", busyTimeline], { cwd, stdio: ["pipe", "ignore", "inherit"] });
  const timer = setInterval(() => writer.stdin.write("0123456789"), 100);
  context.after(async () => {
    clearInterval(timer);
    writer.stdin.end();
    await once(writer, "exit");
  });
  await page.getByLabel("Ranking metric").selectOption("write_rate");
  const rate = page.locator("td:nth-child(2)", { hasText: /^[1-9][\d.]* (Ki)?B\/s$/ });
  const firstRow = page.locator("#ranking tbody tr:first-child");
  await firstRow.filter({ hasText: busyTimeline, has: rate }).waitFor();

  await page.getByLabel("Ranked entries").selectOption("tenants");
  await firstRow.and(page.locator('[data-key="tenant-9"]')).filter({ has: rate }).waitFor();
  await page.getByLabel("Ranking metric").selectOption("retained");
  await firstRow.and(page.locator('[data-key="tenant-8"]')).getByText("97.7 KiB").first().waitFor();

  await page.getByLabel("Timeline id").fill(busyTimeline);
  await page.keyboard.press("Enter");
  await page.locator('.facts dt:text-is("Streaming lease") + dd', { hasText: /^log node \d/ }).waitFor();
});
