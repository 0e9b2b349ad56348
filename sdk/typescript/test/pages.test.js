// The plaza and the dashboard, used as a person would in Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openBrowser, shows } from "./browser.js";
import { act, running, settledWithout, until, url } from "./cluster.js";

async function visit(browser, address) {
  const page = await browser.newPage();
  page.on("request", (request) => assert.equal(new URL(request.url()).hostname, "127.0.0.1"));
  await page.goto(address);
  return page;
}

async function middle(page, selector) {
  const { x, y, width, height } = await page.locator(selector).boundingBox();
  return [x + width / 2, y + height / 2];
}

async function drag(page, selector, to) {
  await page.mouse.move(...(await middle(page, selector)));
  await page.mouse.down();
  await page.mouse.move(...to, { steps: 5 });
  await page.mouse.up();
}

async function grab(page) {
  await page.hover("#the-ball");
  await page.mouse.down();
}

test("two tabs share the plaza while the dashboard replaces, freezes and kills servers", { timeout: 300_000 }, async (t) => {
  const browser = await openBrowser(t);
  const [ada, bo] = [await visit(browser, `${url}/plaza/?region=a`), await visit(browser, `${url}/plaza/?region=c`)];
  const dashboard = await visit(browser, url);
  const press = (id, label) => dashboard.locator(`[data-id="${id}"] button`, { hasText: label }).click();
  const score = async (page, coin) => drag(page, coin, await middle(page, "#plaza"));
  const totalIs = (total) => Promise.all([ada, bo].map((page) => shows(page, "#total", new RegExp(`^${total}$`))));
  const [a, b, c] = await running();

  await shows(ada, "#scores", "region c");
  await shows(bo, "#server", "in c");
  await drag(bo, "#thing-0", [300, 200]);
  const bench = (page) => page.locator("#thing-0").evaluate((element) => element.style.transform);
  await until("the bench to be where Bo put it", async () => (await bench(ada)) === (await bench(bo)) && Math.abs((await middle(ada, "#thing-0"))[0] - 300) < 5);
  await Promise.all([score(ada, "#thing-6"), score(bo, "#thing-7")]);
  await totalIs(2);

  await shows(dashboard, "#headline", "All data is safe, and nothing is moving");
  await shows(dashboard, "#hot", "{plaza}/visitors/");
  await shows(dashboard, "#latency .group:nth-child(3)", /Region c.*× the floor of \d+ ms/); // reported by another server

  await press(a.id, "Replace"); // Ada's server, and the one behind the dashboard
  await shows(dashboard, "#flows", `${a.id.slice(0, 6)} →`);
  await dashboard.locator(`[data-id="${a.id}"]`).waitFor({ state: "detached" });
  await shows(ada, "#moves", /^[1-9]/);
  await Promise.all([score(ada, "#thing-8"), score(bo, "#thing-9")]);
  await totalIs(4);
  for (const page of [ada, bo]) assert.equal(await page.textContent("#failed"), "0");

  await press(b.id, "Kill");
  await dashboard.locator(`[data-id="${b.id}"][data-state="dead"]`).waitFor();
  assert.doesNotMatch(await dashboard.textContent("#headline"), /All data is safe/);
  await shows(dashboard, "#headline", /Nothing is lost, but 2,050 shards are short of a copy/); // the plaza has two of its own
  await shows(dashboard, "#at-risk", "At risk: 0, 1");
  await press(c.id, "Freeze");
  await shows(dashboard, "#headline", "can't be read or written");
  await press(c.id, "Thaw");
  await press(b.id, "Restart");
  await shows(dashboard, "#headline", "All data is safe, and nothing is moving");
  await totalIs(4);
});

test("a killed server that the cluster has forgotten can be restarted, until it is replaced", { timeout: 120_000 }, async (t) => {
  const dashboard = await visit(await openBrowser(t), url);
  const dev = await (await fetch(`${url}/dev/servers`)).json();
  const killed = { id: "0123456789abcdef", region: "a", running: false, frozen: false, leaving: false };
  await dashboard.route("**/dev/servers", (route) => route.fulfill({ json: { ...dev, servers: [...dev.servers, killed] } }));
  const restart = dashboard.locator(`[data-id="${killed.id}"] button`, { hasText: "Restart" });
  await restart.waitFor();
  killed.leaving = true;
  await restart.waitFor({ state: "detached" });
});

test("one of two visitors gets the ball, and both are gone once that tab closes", { timeout: 120_000 }, async (t) => {
  const browser = await openBrowser(t);
  const pages = [await visit(browser, `${url}/plaza/?region=a`), await visit(browser, `${url}/plaza/?region=b`)];
  const visitors = (page) => page.locator("#visitors > g").count();
  await until("two visitors, and no earlier ones", async () => (await visitors(pages[0])) === 2 && (await visitors(pages[1])) === 2);
  const holders = () => Promise.all(pages.map((page) => page.textContent("#holder")));
  await Promise.all(pages.map(grab));
  await until("a holder", async () => !(await holders()).includes("nobody"));
  assert.equal((await holders()).filter((name) => name === "you").length, 1);
  if ((await holders())[1] === "you") pages.reverse();

  const [first, second] = pages;
  await Promise.all(pages.map((page) => page.mouse.up()));
  await shows(second, "#holder", "nobody");
  await grab(second);
  await shows(second, "#holder", "you");
  await until("the other tab to see that", async () => !["you", "nobody"].includes(await first.textContent("#holder")));
  await second.close();
  await shows(first, "#holder", "nobody");
  await until("the visitor to expire", async () => (await visitors(first)) === 1);
});

test("a thrown ball bounces, comes to rest in both tabs, and can be thrown back", { timeout: 120_000 }, async (t) => {
  const browser = await openBrowser(t);
  const pages = [await visit(browser, `${url}/plaza/?region=a`), await visit(browser, `${url}/plaza/?region=c`)];
  for (const page of pages) await shows(page, "#scores", "(you)");
  const { status } = await (await fetch(`${url}/v1/overview`)).json();
  assert.deepEqual(status.spaces.map(({ name, home }) => [name, home]), [["plaza", "a"], ["plaza-market", "a"]]);

  const ballX = (page) => page.locator("#the-ball").evaluate((ball) => parseInt(ball.style.transform.match(/\d+/)[0]));
  // At 2 units a millisecond it rolls for 891, and the walls are at 24 and 876.
  for (const [page, from, to, rest] of [[pages[0], 400, 500, 361], [pages[1], 500, 400, 539]]) {
    await grab(page);
    await shows(page, "#holder", /^you$/);
    // The events carry their own times, so the throw is the same on a busy machine.
    const input = await browser.newCDPSession(page);
    const began = Date.now() + 1000;
    for (const [type, along, ms] of [["mouseMoved", from, 0], ["mouseMoved", to, 50], ["mouseReleased", to, 50]]) {
      const { x, y } = await page.locator("#plaza").evaluate((plaza, along) => new DOMPoint(along, 450).matrixTransform(plaza.getScreenCTM()).toJSON(), along);
      await input.send("Input.dispatchMouseEvent", { type, x, y, button: "left", timestamp: (began + ms) / 1000 });
    }
    for (const watcher of pages) {
      await until("the ball to come to rest", async () => Math.abs((await ballX(watcher)) - rest) < 10 && (await watcher.textContent("#holder")) === "nobody");
    }
    await until("both tabs to agree", async () => (await ballX(pages[0])) === (await ballX(pages[1])));
  }
});

// Real moves are too short to be sure of catching, so these two are staged in the overview.
test("the dashboard shows a move that is under way, and one that it never saw", async (t) => {
  const dashboard = await (await openBrowser(t)).newPage();
  const overview = await (await fetch(`${url}/v1/overview`)).json();
  const [from, to] = overview.status.servers.filter((s) => s.shards > 0);
  await dashboard.route("**/v1/overview", (route) => route.fulfill({ json: overview }));
  await dashboard.goto(url);
  await shows(dashboard, "#legend", "0 moving");

  from.shards -= 7;
  await shows(dashboard, "#flows", `${from.id.slice(0, 6)} → others: 7 shards`);

  overview.flows = [{ from: from.id, to: to.id, reason: "drain", shards: 3 }];
  await shows(dashboard, "#flows", `${from.id.slice(0, 6)} → ${to.id.slice(0, 6)} 3 shards as a server leaves`);
  assert.equal(await dashboard.locator("#flows li").count(), 1);
});

test("the dashboard shows neither safety nor a ratio below the floor while a server is overdue", async (t) => {
  const dashboard = await (await openBrowser(t)).newPage();
  const overview = await (await fetch(`${url}/v1/overview`)).json();
  const [near, overdue] = overview.status.servers.filter((s) => s.shards > 0);
  const latency = { rate: 10, median_ms: 41, p99_ms: 45 };
  overview.suspects = [overdue.id];
  overview.traffic = { [near.id]: { floor_ms: 120, reads: latency, writes: latency, failures: 0 } };
  await dashboard.route("**/v1/overview", (route) => route.fulfill({ json: overview }));
  await dashboard.goto(url);
  await shows(dashboard, "#latency", "120 ms");
  assert.doesNotMatch(await dashboard.textContent("#latency"), /×/);
  assert.equal(await dashboard.textContent("#headline"), "1 server is not answering.");
});

test("no avatar goes back, and none lingers, while its server drains, stalls and dies", { timeout: 300_000 }, async (t) => {
  const browser = await openBrowser(t);
  const bo = await visit(browser, `${url}/plaza/?region=c`);
  await until("earlier visitors to go", async () => (await bo.locator("#visitors > g").count()) === 1);
  // Bo notes every place at which he draws another visitor, and every time that one appears.
  await bo.evaluate(() => {
    const drawn = (window.drawn = {});
    new MutationObserver((changes) => {
      for (const { target, addedNodes } of changes) {
        for (const added of addedNodes) if (added.id?.startsWith("visitor-")) (drawn[added.id] ??= { appeared: 0, places: [] }).appeared++;
        const [x, y] = target.style.transform.match(/\d+/g)?.map(Number) ?? [];
        if (y < 170) drawn[target.id]?.places.push(1000 * y + x); // every visitor begins further down
      }
    }).observe(document.getElementById("visitors"), { childList: true, attributeFilter: ["style"], subtree: true });
  });

  const faults = {
    drain: (id) => act(id, "replace").then(() => settledWithout(id)),
    stall: (id) => act(id, "freeze").then(() => sleep(1500)).then(() => act(id, "thaw")),
    death: (id) => act(id, "kill").then(() => sleep(1500)).then(() => act(id, "restart")),
  };
  for (const [fault, strike] of Object.entries(faults)) {
    const ada = await visit(browser, `${url}/plaza/?region=a`);
    await shows(ada, "#server", "in a");
    await shows(ada, "#scores", "(you)");
    const id = await ada.locator("#visitors > g", { hasText: "you" }).getAttribute("id");
    // Ada walks along the top of the plaza in rows, a step in each frame.
    await ada.evaluate(() => {
      const plaza = document.getElementById("plaza");
      let step = 0;
      window.walk = setInterval(() => {
        const { x: clientX, y: clientY } = new DOMPoint(50 + (++step % 800), 30 + Math.floor(step / 800)).matrixTransform(plaza.getScreenCTM());
        plaza.dispatchEvent(new PointerEvent("pointermove", { clientX, clientY }));
      }, 16);
    });
    await sleep(1000);
    const prefix = (await ada.textContent("#server")).slice(0, 6);
    await strike((await running()).find((s) => s.id.startsWith(prefix)).id);
    await sleep(1500);

    // She leaves with writes under way, and her tab stays open to see how they end.
    await ada.evaluate(() => (clearInterval(window.walk), dispatchEvent(new Event("pagehide"))));
    await bo.locator(`#${id}`).waitFor({ state: "detached", timeout: 4500 }); // a ghost would last for its time to live of 5 s
    await sleep(2000);
    const { appeared, places } = await bo.evaluate((id) => window.drawn[id], id);
    t.diagnostic(`${fault}: drawn at ${new Set(places).size} places; ${await ada.textContent("#writes")} writes, ${await ada.textContent("#failed")} failed`);
    assert.ok(new Set(places).size > 10, `${fault}: Ada hardly moved`);
    assert.deepEqual(places, places.toSorted((a, b) => a - b), `${fault}: Ada went back`);
    assert.equal(appeared, 1, `${fault}: Ada came back as a ghost`);
    assert.equal(await ada.textContent("#failed"), "0");
    await ada.close();
    await settledWithout();
  }
});
