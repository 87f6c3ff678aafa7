// The operator's page.

import { call } from "./api.js";
import { byId, element, fillTable, number, plural, showError } from "./dom.js";
import { collectionCounter, usageMeter } from "./usage.js";

const REFRESH_MS = 2000;
// A replica is always a write or two behind for a moment.
const LAGGING_WRITES = 10;
const STATES = ["serving", "lagging", "rejoining", "copying", "unreachable", "lost"];

export async function watchCluster(signal) {
  byId("legend").replaceChildren(...STATES.map(badge));
  const [showUsage, showCollections] = [usageMeter(signal), collectionCounter(signal)];
  while (!signal.aborted) {
    try {
      const ask = (path) => call(path, undefined, signal);
      const [cluster, { nodes }] = await Promise.all([ask("v1/cluster"), ask("v1/cluster/replicas")]);
      show(cluster, nodes);
      showCollections(cluster.shards);
      showUsage(cluster.node);
      byId("overview").hidden = false;
      showError(byId("cluster-error"), cluster.waiting_for && { message: `${cluster.node} is waiting for ${cluster.waiting_for}` });
    } catch (error) {
      if (signal.aborted) return;
      // The last good report would pass for the present.
      byId("overview").hidden = true;
      showError(byId("cluster-error"), error);
    }
    await new Promise((wake) => setTimeout(wake, REFRESH_MS));
  }
}

const badge = (state) => element("span", { className: `badge ${state}` }, state);

function show(cluster, reports) {
  const place = (node, { collection, shard }) => `${node}/${collection}/${shard}`;
  const told = new Map(Object.entries(reports).flatMap(([node, held]) => held.map((it) => [place(node, it), it])));
  const shards = cluster.shards.map((shard) => {
    const holders = [...shard.replicas.map(({ node }) => node), ...(shard.moving ? [shard.moving.to] : [])];
    const replica = (node) => described(node, shard, told.get(place(node, shard)), Object.hasOwn(reports, node));
    return { ...shard, replicas: holders.map(replica) };
  });
  const replicas = shards.flatMap((shard) => shard.replicas);
  showTiles(cluster, reports, shards, replicas);
  showNodes(cluster, reports, Map.groupBy(replicas, (replica) => replica.node));
  showCatchingUp(replicas.filter(({ state }) => state !== "serving" && state !== "unreachable"));
  showShards(shards);
}

function described(node, { collection, shard }, report, isReached) {
  const replica = { node, collection, shard, lag_writes: 0, state: isReached ? "rejoining" : "unreachable", ...report };
  return replica.state === "serving" && replica.lag_writes > LAGGING_WRITES ? { ...replica, state: "lagging" } : replica;
}

const serves = ({ state }) => state === "serving" || state === "lagging";

function showTiles({ nodes, leader }, reports, shards, replicas) {
  const tile = (label, value, isFine) =>
    element("div", { className: `card tile ${isFine ? "" : "troubled"}` }, element("b", {}, value), label);
  const share = (label, all, isFine) => tile(label, `${number(all.filter(isFine).length)} of ${number(all.length)}`, all.every(isFine));
  byId("tiles").replaceChildren(
    // Without a leader nobody keeps `alive` true to life, so the node must also have answered.
    share("nodes alive", nodes, (node) => node.alive && Object.hasOwn(reports, node.name)),
    share("shards searchable", shards, (shard) => leader && shard.replicas.some(serves)),
    share("replicas serving", replicas, serves),
    tile("leads the log", leader ?? "nobody", leader),
  );
}

function showNodes({ nodes, leader }, reports, replicasOf) {
  const row = ({ name, url, zone, machine, voter, draining }) => {
    const held = replicasOf.get(name) ?? [];
    const worst = STATES.findLast((state) => held.some((replica) => replica.state === state)) ?? "serving";
    const role = [name === leader ? "leader" : voter ? "voter" : "follower", draining && "draining"].filter(Boolean);
    const isReached = Object.hasOwn(reports, name);
    const lag = isReached ? plural(Math.max(0, ...held.map((replica) => replica.lag_writes)), "write") : "unknown";
    const place = [zone, machine].filter(Boolean).join(" / ");
    return [name, badge(isReached ? worst : "unreachable"), role.join(", "), `${held.filter(serves).length} of ${held.length}`, lag, place, consoleAt(url)];
  };
  fillTable(byId("nodes"), ["Node", "State", "Role", "Replicas serving", "Lag", "Place", "Address"], nodes.map(row));
}

const consoleAt = (url) => (/^https?:\/\//.test(url) ? element("a", { href: `${url}/#cluster` }, url) : url);

const mebibytes = (bytes) => (bytes / 2 ** 20).toFixed(1);

function showCatchingUp(replicas) {
  const progress = ({ state, from, copied_bytes: value, total_bytes: max, cause, lag_writes }) =>
    state === "copying"
      ? element("label", {}, `${mebibytes(value)} of ${mebibytes(max)} MiB from ${from}`, element("progress", { max, value }))
      : (cause ?? (lag_writes > 0 ? `${plural(lag_writes, "write")} to replay` : "being checked, or waiting to copy"));
  const rows = replicas.map((it) => [it.node, `${it.collection} / ${it.shard}`, badge(it.state), progress(it)]);
  byId("catching-up").hidden = rows.length === 0;
  fillTable(byId("catching-up").querySelector("table"), ["Node", "Shard", "State", "Progress"], rows);
}

function showShards(shards) {
  const holder = ({ node, state }) => element("span", { className: `badge ${state}`, title: state }, node);
  const box = ({ shard, replicas, last_write }) =>
    element("div", { className: "shard", title: `last write ${last_write}` }, element("b", {}, String(shard)), ...replicas.map(holder));
  const group = ([name, own]) => [element("h3", {}, name), element("div", { className: "shards" }, ...own.map(box))];
  byId("shards").replaceChildren(...[...Map.groupBy(shards, (shard) => shard.collection)].flatMap(group));
}
