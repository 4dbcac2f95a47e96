import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const MAX_ATTEMPT_COUNT = 120;

export const ROOT = fileURLToPath(new URL("../..", import.meta.url));
export const LAUNCHER = join(ROOT, "bin/lockstep");
export const runCommand = promisify(execFile);

/** A local cluster of real processes. */
export class Cluster {
  static async start(...options) {
    const cluster = new Cluster();
    cluster.directory = await mkdtemp(join(tmpdir(), "lockstep-operations-"));
    await runCommand(LAUNCHER, [
      ...["cluster", "up", "--dir", cluster.directory, "--catalog-nodes", "1"],
      ...["--jvm-option=-Xmx512m", "--node-option", "disable=warm_up", ...options],
    ]);
    const description = JSON.parse(await readFile(join(cluster.directory, "cluster.json")));
    cluster.token = description.token;
    cluster.nodes = description.processes.filter((each) => each.role === "node");
    cluster.url = cluster.nodes[0].url;
    return cluster;
  }

  async stop() {
    await runCommand(LAUNCHER, ["cluster", "down", "--dir", this.directory]);
    await rm(this.directory, { recursive: true });
  }

  sendRequest(path, body, key = randomUUID()) {
    return fetch(this.url + path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${this.token}`, "Idempotency-Key": key },
      body: JSON.stringify(body),
    });
  }

  /** Retries as a client would, because a busy machine can overload the nodes. */
  async postJson(path, body) {
    const key = randomUUID();
    for (let attempt = 1; ; attempt++) {
      const response = await this.sendRequest(path, body, key);
      const text = await response.text();
      if (![429, 503].includes(response.status) || attempt === MAX_ATTEMPT_COUNT) {
        assert.equal(response.status, 200, text);
        return JSON.parse(text);
      }
      await sleep(500);
    }
  }

  commitSql(statements, message = "") {
    const operations = statements.map((sql) => ({ op: "sql", sql }));
    return this.postJson("/v1/commits", { message, operations });
  }

  async createToken(grants) {
    return (await this.postJson("/v1/tokens", { name: "test", ...grants })).token;
  }
}
