import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parse, parseAllDocuments } from "yaml";
import { Cluster, LAUNCHER, ROOT, runCommand } from "./cluster.js";

const DEPLOY = join(ROOT, "deploy");
const CHART = join(DEPLOY, "helm/lockstep");
const SECRET = "a-secret-for-this-test";
const REQUIRED_VALUES = {
  image: "lockstep:test",
  secretName: "secrets",
  settings: { store: "s3://test/chart" },
};

const readDeployFile = (path) => readFile(join(DEPLOY, path), "utf8");
const unit = (await readDeployFile("systemd/lockstep@.service")).replaceAll("/opt/lockstep/", ROOT);
const rules = parse(await readDeployFile("prometheus/alerts.yaml")).groups.flatMap(
  (group) => group.rules,
);
const panelExpressions = JSON.parse(await readDeployFile("grafana/lockstep-cluster.json"))
  .panels.flatMap((panel) => panel.targets)
  .map((target) => target.expr.replaceAll("$__rate_interval", "1m"));

let directory;

async function writeScratchFile(name, content) {
  const path = join(directory, name);
  await writeFile(path, typeof content === "string" ? content : JSON.stringify(content));
  return path;
}

async function renderChart(values) {
  const file = await writeScratchFile("values.json", { ...REQUIRED_VALUES, ...values });
  await runCommand("helm", ["lint", "--strict", CHART, "--values", file]);
  const { stdout } = await runCommand("helm", ["template", "test", CHART, "--values", file]);
  return parseAllDocuments(stdout)
    .map((document) => document.toJS())
    .filter(Boolean);
}

function findContainer(objects, name) {
  return objects.find((object) => object.kind === "StatefulSet" && object.metadata.name === name)
    ?.spec.template.spec.containers[0];
}

/** Returns the first of portCount consecutive ports that are free. */
async function findFreePorts(portCount) {
  for (;;) {
    const firstPort = 10_000 + Math.floor(20_000 * Math.random());
    const servers = Array.from({ length: portCount }, (_, index) =>
      createServer().listen(firstPort + index, "127.0.0.1"),
    );
    const results = await Promise.allSettled(servers.map((server) => once(server, "listening")));
    await Promise.all(servers.map((server) => new Promise((resolve) => server.close(resolve))));
    if (results.every((result) => result.status === "fulfilled")) return firstPort;
  }
}

describe("deploy/", () => {
  const processes = [];

  function startProcess(commandArguments, variables) {
    const env = { ...process.env, ...variables, LOCKSTEP_JAVA_OPTS: "-Xmx400m" };
    const child = spawn(LAUNCHER, commandArguments, { env, stdio: "inherit" });
    processes.push({ child, exit: once(child, "exit") });
  }

  /** Does what the kubelet does, but all pods have the loopback address. */
  function startPod(container, podName, catalogPort) {
    const fields = { POD_NAME: podName, POD_INDEX: "0" };
    const variables = { LOCKSTEP_DATA_DIRECTORY: join(directory, podName) };
    for (const { name, value, valueFrom } of container.env) {
      variables[name] = value ?? (valueFrom.secretKeyRef ? SECRET : fields[name]);
    }
    const expandArgument = (argument) =>
      argument
        .replace(/\$\((\w+)\)/g, (_, name) => variables[name])
        .replace(/[\w-]+\.test-pods\.default\.svc/, "127.0.0.1")
        .replace(":2181", `:${catalogPort}`);
    startProcess(container.args.map(expandArgument), variables);
  }

  before(async () => {
    directory = await mkdtemp(join(tmpdir(), "lockstep-deploy-"));
  });

  after(async () => {
    for (const { child, exit } of processes.reverse()) {
      child.kill("SIGKILL");
      await exit;
    }
    await rm(directory, { recursive: true, maxRetries: 5 });
  });

  it("has a container file that lints", async () => {
    const linter = join(ROOT, "testing/operations/node_modules/.bin/dockerfile-utils");
    assert.equal((await runCommand(linter, ["lint", join(DEPLOY, "Containerfile")])).stdout, "");
  });

  it("has a unit that systemd accepts", async () => {
    const file = await writeScratchFile("lockstep@node.service", unit);
    const { stderr } = await runCommand("systemd-analyze", ["verify", "--man=no", file]);
    assert.doesNotMatch(stderr, /lockstep@node/);
  });

  it("has a Prometheus config, alerts and panels that promtool accepts", async () => {
    await cp(join(DEPLOY, "prometheus"), directory, { recursive: true });
    await writeScratchFile("lockstep-token", SECRET);
    const records = panelExpressions.map((expr, index) => ({ record: `panel_${index}`, expr }));
    const panelFile = await writeScratchFile("panels.json", {
      groups: [{ name: "panels", rules: records }],
    });

    await runCommand("promtool", ["check", "config", join(directory, "prometheus.yaml")]);
    await runCommand("promtool", ["check", "rules", panelFile]);
    await runCommand("promtool", ["test", "rules", join(directory, "alerts.test.yaml")]);
    const cases = await readDeployFile("prometheus/alerts.test.yaml");
    assert.deepEqual(
      rules.filter((rule) => !cases.includes(`"${rule.alert}"`)),
      [],
    );
  });

  it("renders node groups, TLS and an external catalog", async () => {
    const objects = await renderChart({
      tlsSecretName: "tls",
      catalog: { externalAddress: "zookeeper:2181/lockstep" },
      podMonitor: { enabled: true },
      settings: { store: "s3://test/chart", "fragment-rows": 2_000_000, duties: "ingest" },
      nodeGroups: { node: null, query: { replicas: 300, settings: { duties: "query" } } },
    });

    const container = findContainer(objects, "test-query");
    assert.deepEqual(container.args.slice(3), [
      "--catalog=zookeeper:2181/lockstep",
      "--duties=query",
      "--fragment-rows=2000000",
      "--store=s3://test/chart",
    ]);
    assert.equal(container.readinessProbe.httpGet.scheme, "HTTPS");
    assert.equal(objects.filter((object) => object.kind === "StatefulSet").length, 1);
    assert.ok(objects.some((object) => object.kind === "PodMonitor"));
  });

  it("refuses values that cannot work", async () => {
    for (const values of [
      { image: "" },
      { settings: { store: "bucket" } },
      { catalog: { replicas: 2 } },
    ]) {
      await assert.rejects(renderChart(values), (error) =>
        /schema/.test(error.stdout + error.stderr),
      );
    }
  });

  it("starts a cluster from the unit and the chart, with each metric that is used", {
    timeout: 300_000,
  }, async () => {
    const port = await findFreePorts(8);
    const objects = await renderChart({
      catalog: { replicas: 1 },
      settings: {
        store: "s3://test/chart",
        "store-endpoints": `http://127.0.0.1:${port + 4}`,
        "http-port": port + 5,
        "pg-port": port + 6,
        "rpc-port": port + 7,
        disable: "warm_up",
      },
    });
    await writeScratchFile(
      "config",
      `port=${port + 4}\ndata-directory=${directory}/store\naccess-key-id=${SECRET}\nsecret-access-key=${SECRET}\n`,
    );
    const storeCommand = unit
      .match(/^ExecStart=(.*)/m)[1]
      .replace("%i", "store")
      .replace(/\$\{CREDENTIALS_DIRECTORY\}/, directory);
    startProcess(storeCommand.split(" ").slice(1), {});
    await runCommand(LAUNCHER, [
      "catalog",
      "bootstrap",
      "--data-directory",
      join(directory, "test-catalog-0"),
    ]);
    startPod(findContainer(objects, "test-catalog"), "test-catalog-0", port);
    const node = findContainer(objects, "test-node");
    startPod(node, "test-node-0", port);
    const cluster = Object.assign(new Cluster(), {
      url: `http://127.0.0.1:${port + 5}`,
      token: SECRET,
    });
    while (!(await cluster.sendRequest(node.readinessProbe.httpGet.path).catch(() => null))?.ok) {
      assert.ok(
        processes.every(({ child }) => child.exitCode === null),
        "a process has exited",
      );
      await sleep(200);
    }
    await cluster.commitSql(["CREATE SCHEMA d", "CREATE TABLE d.t (id INT)"]);
    await cluster.postJson("/v1/query", { sql: "SELECT * FROM d.t" });
    let metrics = "";
    while (!metrics.includes("lockstep_table_backlog")) {
      metrics = await (await cluster.sendRequest("/metrics")).text();
    }

    const expressions = [...rules.map((rule) => rule.expr), ...panelExpressions].join("\n");
    const names = new Set(expressions.match(/\b(lockstep|jvm|process)_\w+/g));
    assert.ok(names.size > 20);
    assert.deepEqual(
      [...names].filter((name) => !new RegExp(`^${name}[{ ]`, "m").test(metrics)),
      [],
    );
    const matchers = expressions.match(/\b(operation|area)="[^"]*"/g);
    assert.deepEqual(
      matchers.filter((matcher) => !metrics.includes(matcher)),
      [],
    );
  });
});
