/** The live page with active timelines, and with faults. */

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { cwd, runCommand, startCluster, waitUntilPassed } from "./fixture.js";

// A timeline that hibernates leaves the rankings and has no stream. idle.test.js covers that.
const { cluster, page } = await startCluster("--log-node-flag=--hibernation-delay=24h");

/** @type {(name: string, signal: NodeJS.Signals) => void} */
function signalNode(name, signal) {
  const node = cluster.nodes.find((candidate) => candidate.name === name);
  assert.ok(node);
  process.kill(node.pid, signal);
}

const [smallTimeline, largeTimeline] = runCommand("timeline", "create", "--count=2").split("\n");
runCommand("timeline", "append", smallTimeline, "x".repeat(1234));
runCommand("timeline", "append", largeTimeline, "x".repeat(56789));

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
  await firstRow.locator("td:nth-child(2)", { hasText: "10 B" }).waitFor();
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

/** @type {() => Promise<void>} */
async function waitForRedraws() {
  for (let count = 0; count < 3; count++) await page.waitForResponse("**/api/rankings*");
}

/** @type {(selector: string) => Promise<unknown>} */
function waitUntilInViewport(selector) {
  return page.waitForFunction((query) => {
    const box = document.querySelector(query)?.getBoundingClientRect();
    return (
      box && box.width > 0 && box.top >= 0 && box.bottom <= innerHeight && box.left >= 0 && box.right <= innerWidth
    );
  }, selector);
}

/**
 * Asserts that the page shows `cause` with the state, summary and remedy that `status` gives it.
 * @type {(cause: string) => Promise<void>}
 */
async function assertAgreement(cause) {
  const element = page.locator(`#problems [data-key="${cause}"]`);
  await element.waitFor();
  await waitUntilPassed(async () => {
    /** @type {{ health: string, findings: import("../api.js").Finding[] }} */
    const status = JSON.parse(runCommand("status", "--json"));
    const finding = status.findings.find((candidate) => candidate.cause === cause);
    assert.ok(finding);
    const text = await element.innerText();
    for (const part of [finding.state, finding.summary, finding.remedy.replaceAll("`", "")]) {
      assert.ok(text.includes(part), `expected ${part} in ${text}`);
    }
    assert.equal(await page.locator("#health").getAttribute("data-state"), status.health);
  });
}

test("keeps focus, selected text and a click while the ranking changes", async () => {
  await page.getByLabel("Ranking metric").selectOption("retained");
  const link = page.locator("#ranking").getByRole("link", { name: smallTimeline });
  await link.focus();
  await link.evaluate((element) => getSelection()?.selectAllChildren(element));
  runCommand("timeline", "append", smallTimeline, "x".repeat(70_000));
  await page.locator("#ranking tbody tr:first-child", { hasText: smallTimeline }).waitFor();
  const usedTexts = await page.evaluate(() => [document.activeElement?.textContent, `${getSelection()}`]);
  assert.deepEqual(usedTexts, [smallTimeline, smallTimeline]);

  await page.locator("#ranking").getByRole("link", { name: largeTimeline }).hover();
  await page.mouse.down();
  await page.waitForResponse("**/api/rankings*");
  await page.mouse.up();
  await page.waitForURL(`**/#${largeTimeline}`);
});

test("keeps the ranking's order under a selection across rows", async () => {
  let isReversed = false;
  await page.route("**/api/rankings*", async (route) => {
    const rankings = await (await route.fetch()).json();
    if (isReversed) rankings.retained.timelines.reverse();
    await route.fulfill({ json: rankings });
  });
  const links = page.locator("#ranking a");
  await links.nth(2).waitFor();
  const timelines = await links.allTextContents();
  assert.equal(timelines.length, 3);
  await links.evaluateAll(([first, second]) => getSelection()?.setBaseAndExtent(first, 0, second, 1));
  isReversed = true;
  await waitUntilPassed(async () => assert.deepEqual(await links.allTextContents(), timelines.toReversed()));
  await waitForRedraws();
  assert.deepEqual(await links.allTextContents(), timelines.toReversed());
  await page.unrouteAll({ behavior: "wait" });
  await page.evaluate(() => getSelection()?.removeAllRanges());
});

test("marks the totals as partial while a timeline lacks reports", async () => {
  // The first timeline has only its page server's report, and the second none.
  for (const change of [
    { incomplete_count: 1 },
    { incomplete_count: 0, timeline_count: 2, has_all_log_nodes: false },
  ]) {
    await page.route("**/api/rankings*", async (route) => {
      const rankings = await (await route.fetch()).json();
      rankings.retained.total_bytes = 0;
      await route.fulfill({ json: { ...rankings, ...change } });
    });
    await page.locator("#plot-retained strong", { hasText: /^0 B$/ }).waitFor();
    await waitUntilPassed(async () => {
      const notes = await page.locator(".plot .partial").allTextContents();
      assert.deepEqual(notes, Array(3).fill("partial: reports are missing on 1 timeline"));
      // The solid line ends above the axis, on which the dashed one continues.
      assert.doesNotMatch((await page.locator("#plot-retained .line").getAttribute("d")) ?? "", /,1$/);
      assert.match((await page.locator("#plot-retained .partial-line").getAttribute("d")) ?? "", /L[^,]*,1$/);
    });
    await page.unrouteAll({ behavior: "wait" });
    await page.locator("#plot-retained strong", { hasText: "KiB" }).waitFor();
  }
});

test("shows the cause lines, the trim point and the leases", async () => {
  await page.evaluate((timeline) => location.assign(`#${timeline}`), largeTimeline);
  await waitUntilPassed(async () => {
    const status = JSON.parse(runCommand("timeline", "status", largeTimeline, "--json", "--node-timeout=30s"));
    const { upload_lease, stream_source, stream_epoch, blockers } = status;
    for (const [name, value] of [
      ["Trim point", "LSN 0"],
      ["Upload lease", `log node ${upload_lease.holder}, epoch 1`],
      ["Streaming lease", `log node ${stream_source}, epoch ${stream_epoch.claim}.${stream_epoch.counter}`],
      ["Commits", blockers.commits],
      ["Trimming", blockers.trimming],
    ]) {
      assert.equal(await page.locator(`.facts dt:text-is("${name}") + dd`).innerText(), value);
    }
  });
});

test("fits a narrow screen, and scrolls to a shared or clicked timeline", async () => {
  await page.setViewportSize({ width: 390, height: 700 });
  await page.goto("about:blank");
  await page.goto(`${cluster.live_page}#${largeTimeline}`);
  await waitUntilInViewport("#positions code");
  await page.getByLabel("Ranking metric").selectOption("delivery_lag");
  await page.locator("#ranking th:nth-child(2)", { hasText: "Delivery lag" }).scrollIntoViewIfNeeded();
  await waitUntilInViewport("#ranking td:nth-child(2)");
  await waitUntilInViewport("#ranking .badge");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  for (const timeline of [largeTimeline, smallTimeline]) {
    await page.evaluate(() => scrollTo(0, 0));
    await page.locator(`#ranking a[href="#${timeline}"]`).dispatchEvent("click");
    await waitUntilInViewport("#positions code");
  }
});

test("keeps the node names in view while the positions scroll on a narrow screen", async () => {
  const table = page.locator("#positions .table");
  await page.locator("#positions tbody tr").nth(3).waitFor();
  await table.scrollIntoViewIfNeeded();
  const offset = await table.evaluate((element) => {
    element.scrollTo(element.scrollWidth, 0);
    return element.scrollLeft;
  });
  assert.ok(offset > 100);
  await waitUntilInViewport("#positions tbody td:last-child");
  await waitUntilInViewport("#positions tbody td:first-child");
});

test("keeps the stale notice in view while the broker is silent, and recovers after its restart", async () => {
  signalNode("broker-1", "SIGSTOP");
  await page.getByText("The view is stale").waitFor();
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  await waitUntilInViewport("#warning");
  assert.equal(await page.locator("#health").innerText(), "unknown");
  signalNode("broker-1", "SIGKILL");
  await page.locator('#health[data-state="ok"]').waitFor();
  await page.setViewportSize({ width: 1400, height: 900 });
});

test("shows the age of a stale view, and no node as ok", async () => {
  await page.locator("#summary dd", { hasText: "3 of 3" }).waitFor();
  await page.route("**/api/**", (route) => route.abort());
  await page.getByText("The view is stale").waitFor();
  const text = await page.locator("#warning").innerText();
  assert.match(text, /^The view is stale, and \d+ s old: the broker gives no valid answer$/);
  await page.waitForFunction((first) => document.querySelector("#warning")?.textContent !== first, text);
  assert.deepEqual((await page.locator("#summary dd").allTextContents()).slice(1), ["? of 3", "? of 1", "–"]);
  const readFilter = () => page.locator("main").evaluate((element) => getComputedStyle(element).filter);
  assert.equal(await readFilter(), "grayscale(1)");
  await page.unrouteAll({ behavior: "wait" });
  await page.locator("#summary dd", { hasText: "3 of 3" }).waitFor();
  await waitUntilPassed(async () => assert.equal(await readFilter(), "none"));
});

/** @type {(health: string) => Promise<unknown>} */
function waitForTitle(health) {
  return page.waitForFunction((title) => document.title === title, `walbroker: ${health}`);
}

test("keeps the title of a hidden tab current, without a scan", async () => {
  // Playwright makes every page visible.
  await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true, configurable: true }));
  await page.waitForResponse("**/api/fleet*");
  await page.waitForResponse("**/api/fleet*");
  await page.route("**/api/rankings*", () => assert.fail("a hidden tab requests the rankings"));
  for (const [signal, health] of /** @type {const} */ ([
    ["SIGSTOP", "critical"],
    ["SIGCONT", "ok"],
  ])) {
    for (const name of ["log-node-1", "log-node-2"]) signalNode(name, signal);
    await waitForTitle(health);
  }
  const frozenTitle = await page.evaluate(() => document.dispatchEvent(new Event("freeze")) && document.title);
  assert.equal(frozenTitle, "walbroker: unknown");
  await page.unrouteAll({ behavior: "wait" });
  await page.evaluate(() => Reflect.deleteProperty(document, "hidden"));
  await waitForTitle("ok");
});

test("shows a timeline in alarm", async () => {
  const timeline = runCommand("timeline", "create", "--segment-size=64KiB");
  const directory = join(cwd, "walbroker-data", "store", "segments", timeline);
  mkdirSync(directory, { recursive: true });
  writeFileSync(join(directory, "0".repeat(20)), "other bytes");
  runCommand("timeline", "append", timeline, "x".repeat(70_000));
  await assertAgreement("segment_mismatch");
  await page.locator("#ranking tr", { hasText: timeline }).getByText("segment_mismatch").waitFor();
  await page.locator("#problems").getByRole("link", { name: timeline }).click();
  await page.locator('#positions > .heading [data-state="critical"]').waitFor();
  runCommand("timeline", "delete", timeline);
  await page.locator('#health[data-state="ok"]').waitFor();
});

test("counts a node that stopped before the page was opened", async () => {
  signalNode("log-node-2", "SIGSTOP");
  await page.locator('#node-2[data-state="degraded"]').waitFor();
  await page.goto("about:blank");
  await page.goto(`${cluster.live_page}#${largeTimeline}`);
  await page.locator("#summary dd", { hasText: "2 of 3" }).waitFor();
  await assertAgreement("down");
  for (const section of ["#problems", "#positions"]) {
    await page.locator(`${section} [data-key="down"]`, { hasText: "node 2 (rack-2)" }).waitFor();
  }
  await page.locator('#positions > .heading [data-state="degraded"]').waitFor();
});

test("shows a missing quorum, and no lag as known with every node down", async () => {
  signalNode("log-node-1", "SIGSTOP");
  await assertAgreement("no_quorum");
  await page.locator('.facts dt:text-is("Commits") + dd', { hasText: "no quorum" }).waitFor();
  const names = cluster.nodes.map(({ name }) => name).filter((name) => !name.startsWith("broker"));
  for (const name of names.filter((name) => name !== "log-node-3")) signalNode(name, "SIGSTOP");
  await assertAgreement("no_page_server");
  await assertAgreement("no_quorum");
  signalNode("log-node-3", "SIGSTOP");
  await assertAgreement("no_contact");
  await page.locator("#summary dd", { hasText: "0 of 3" }).waitFor();
  await page.locator(".plot strong", { hasText: "unknown" }).nth(2).waitFor();
  await waitForRedraws();
  assert.deepEqual(await page.locator(".plot strong").allTextContents(), ["unknown", "unknown", "unknown"]);
  assert.equal(await page.locator('#problems [data-key="down"]').count(), 0);
  await assertAgreement("no_contact");
  for (const name of names) signalNode(name, "SIGCONT");
  await page.locator('#health[data-state="ok"]').waitFor();
});

test("shows no stream and no exact delivery lag while the page servers are silent", async () => {
  const names = cluster.nodes.map(({ name }) => name).filter((name) => name.startsWith("page-server"));
  for (const name of names) signalNode(name, "SIGSTOP");
  runCommand("timeline", "append", largeTimeline, "x");
  await page.locator('.facts dt:text-is("Streaming") + dd', { hasText: "did not answer" }).waitFor();
  await page.locator("#ranking tr", { hasText: largeTimeline }).getByText("≤").waitFor();
  await page.locator("#plot-delivery_lag strong", { hasText: "≤" }).waitFor();
  for (const name of names) signalNode(name, "SIGCONT");
  await page.locator('#health[data-state="ok"]').waitFor();
});
