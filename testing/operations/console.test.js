import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

const TIMEOUT_MS = 120_000;
const MARKUP = "<img src=x><b>bold</b>";
const RUNAWAY_SQL = "SELECT max(md5(range::VARCHAR)) AS runaway FROM range(1000000000000)";

describe("the console", () => {
  let cluster;
  let browser;
  let runawayResponse;
  let load;
  let isLoaded = true;
  const browserErrors = [];

  /** No node compacts, so these commits leave fleet.events behind. */
  async function sendLoad() {
    const append = { op: "append", table: "fleet.events", rows: [{ depot: "south", metres: 1 }] };
    for (let round = 0; isLoaded; round++) {
      const commitCount = round < 33 ? 16 : 0;
      await Promise.all([
        cluster.postJson("/v1/query", { sql: "SELECT count(*) FROM fleet.depots" }),
        ...Array.from({ length: commitCount }, () =>
          cluster.postJson("/v1/commits", { operations: [append] }),
        ),
      ]);
      await sleep(50);
    }
  }

  before(async () => {
    cluster = await Cluster.start("--nodes", "2", "--node-option", "duties=query,ingest,sequencer");
    browser = await chromium.launch({ executablePath: process.env.CHROMIUM_BINARY });
    await cluster.commitSql(
      [
        "CREATE SCHEMA fleet",
        "CREATE SCHEMA secret",
        "CREATE TABLE fleet.events (depot VARCHAR, metres BIGINT)",
        "CREATE TABLE fleet.depots AS FROM (VALUES ('north'), ('south')) t(depot)",
        `CREATE TABLE secret."${MARKUP}" (id INT)`,
        "CREATE POLICY own ON fleet.depots USING (depot = lockstep_claim('tenant'))",
      ],
      MARKUP,
    );
    runawayResponse = cluster.sendRequest("/v1/query", { sql: RUNAWAY_SQL, timeout_ms: 600_000 });
    load = sendLoad();
  });

  after(async () => {
    isLoaded = false;
    await Promise.allSettled([load, browser?.close()]);
    await cluster?.stop();
  });

  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(browserErrors.splice(0), []);
  });

  async function signIn(token) {
    const page = await (await browser.newContext()).newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => browserErrors.push(error.message));
    page.on("console", (message) => {
      if (/Content Security Policy|Trusted/.test(message.text()))
        browserErrors.push(message.text());
    });
    page.on("request", (request) => {
      if (!request.url().startsWith(`${cluster.url}/`)) browserErrors.push(request.url());
    });
    await page.goto(`${cluster.url}/ui`);
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
    return page;
  }

  function openPage(page, title) {
    return page.getByRole("navigation").getByRole("link", { name: title }).click();
  }

  async function runSql(page, sql) {
    await page.getByRole("textbox", { name: "SQL" }).fill(sql);
    await page.keyboard.press("Control+Enter");
    await page
      .getByRole("status")
      .getByText(/at version|Failed/)
      .waitFor();
  }

  function findProblem(page, text) {
    return page.getByRole("region", { name: "Health" }).getByRole("link").filter({ hasText: text });
  }

  it("refuses a wrong token, and forgets a right one at sign-out", async () => {
    const page = await signIn("a-wrong-token-of-some-length");
    await page.getByRole("alert").getByText(/token/).waitFor();

    await page.getByLabel("Token").fill(cluster.token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByRole("button", { name: "Sign out" }).click();

    await page.getByLabel("Token").waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  });

  it("shows results exactly, as a table or a chart, and errors as they are", async () => {
    const page = await signIn(cluster.token);
    await openPage(page, "SQL");

    await runSql(
      page,
      `SELECT 9007199254740993 AS big, 1.10 AS price, NULL AS nothing, '${MARKUP}' AS "${MARKUP}"`,
    );
    assert.deepEqual(await page.getByRole("cell").allTextContents(), [
      "9007199254740993",
      "1.10",
      "NULL",
      MARKUP,
    ]);
    assert.equal(await page.locator("main img").count(), 0);

    await page.getByRole("button", { name: "Chart" }).click();
    await runSql(page, "SELECT depot, length(depot) AS n FROM fleet.depots");
    assert.equal((await page.locator(".bars").getAttribute("d")).match(/z/g).length, 2);
    await runSql(
      page,
      "SELECT DATE '2027-01-01' + range::INT AS day, range - 1 AS n FROM range(4)",
    );
    assert.equal((await page.locator(".line").getAttribute("d")).match(/L/g).length, 3);

    await runSql(page, `SELECT * FROM fleet."${MARKUP}"`);
    assert.match(await page.getByRole("alert").textContent(), /<img src=x>.* does not exist/);
  });

  it("shows names and messages as text", async () => {
    const page = await signIn(cluster.token);

    await openPage(page, "Commits");
    await page.getByLabel("Filter").fill("secret");
    await page.getByRole("cell", { name: MARKUP, exact: true }).waitFor();
    await openPage(page, "Tables");
    await page.getByRole("link", { name: `secret.${MARKUP}` }).click();
    await page.getByRole("button", { name: "Run" }).click();

    await page.getByRole("cell", { name: `CREATE TABLE "secret"."${MARKUP}"` }).waitFor();
    assert.equal(await page.locator("main img").count(), 0);
  });

  it("shows a reader only its dataset and statements", async () => {
    const page = await signIn(await cluster.createToken({ read: ["fleet"] }));

    for (const [title, expectedText] of [
      ["Tables", "fleet.depots"],
      ["Datasets", "fleet"],
      ["Commits", "fleet.events"],
      ["Statements", "No statement is running."],
      ["Maintenance", "No maintenance job is running."],
      ["SQL", "depots"],
    ]) {
      await openPage(page, title);
      await page.waitForFunction((expected) => document.title.startsWith(expected), title);
      await page.getByText(expectedText).first().waitFor();
      assert.doesNotMatch(await page.locator("main").textContent(), /secret|runaway/);
    }
  });

  it("gives a tenant only the editor, with its own rows", async () => {
    const page = await signIn(
      await cluster.createToken({ read: ["fleet"], claims: { tenant: "north" } }),
    );

    await page.getByRole("button", { name: "depots" }).click();
    await page.getByRole("cell").waitFor();

    assert.deepEqual(await page.getByRole("cell").allTextContents(), ["north"]);
    assert.deepEqual(await page.getByRole("navigation").getByRole("link").allTextContents(), [
      "SQL",
      "Statements",
    ]);
    assert.doesNotMatch(await page.locator("main").textContent(), /secret|events/);
  });

  it("reveals a table that is behind", async () => {
    const page = await signIn(cluster.token);

    await findProblem(page, /behind.*fleet.events/).click();

    await page.getByRole("row", { name: /fleet.events behind .* 528/ }).waitFor();
    assert.equal(await page.getByRole("row", { name: "fleet.depots" }).count(), 0);
  });

  it("reveals a runaway query, and cancels it", async () => {
    const page = await signIn(cluster.token);
    page.on("dialog", (dialog) => dialog.accept());

    await findProblem(page, /long-running.*runaway/).click();
    await page
      .getByRole("row", { name: "runaway" })
      .getByRole("button", { name: "Cancel" })
      .click();

    assert.match((await (await runawayResponse).json()).error.message, /cancel/);
    await page.getByRole("row", { name: /runaway.*cancelled/ }).waitFor();
  });

  it("reveals a slow node, and charts the latency", async (test) => {
    isLoaded = false;
    await load;
    const { name, pid } = cluster.nodes[1];

    // A pause is reported for 30 s, so it repeats for as long as the browser needs.
    const pauseNode = async () => {
      process.kill(pid, "SIGSTOP");
      await sleep(1000);
      process.kill(pid, "SIGCONT");
    };
    let lastPause = pauseNode();
    const timer = setInterval(() => {
      lastPause = pauseNode();
    }, 15_000);
    test.after(() => {
      clearInterval(timer);
      return lastPause;
    });
    const page = await signIn(cluster.token);

    await findProblem(page, `slow${name}`).waitFor();
    for (const chartName of ["Query latency", "Commit latency"]) {
      await page
        .getByRole("region", { name: chartName })
        .locator('.line[d^="M"]')
        .first()
        .waitFor({ state: "attached" });
    }
    await findProblem(page, `slow${name}`).click();
    await page.getByRole("row", { name: new RegExp(`${name}.* slow`) }).waitFor();
  });
});
