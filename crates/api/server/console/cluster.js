// The operators' page, which shows the nodes and the shards, and refreshes itself.

import { call, within } from "./api.js";
import { byId, element, fillTable, number, plural, showError } from "./dom.js";
import { collectionTable, loadTable, size } from "./usage.js";

const REFRESH_MS = 2000;
// The node waits only a second for the others' reports.
const REPORT_WITHIN_MS = 5000;
// A healthy replica is often a few writes behind, so it is only called lagging beyond this number.
const LAGGING_WRITES = 10;
const MOST_NAMED_NODES = 8;
const STATES = ["serving", "lagging", "rejoining", "copying", "unreachable", "lost"];

export async function watchCluster(signal) {
  byId("overview").hidden = true;
  byId("legend").replaceChildren(...STATES.map(badge));
  const showLoad = loadTable();
  const showCollections = collectionTable(signal);
  while (!signal.aborted) {
    try {
      const ask = (path) => call(path, undefined, within(REPORT_WITHIN_MS, signal));
      const [cluster, replicas, usage] = await Promise.all(["v1/cluster", "v1/cluster/replicas", "v1/cluster/usage"].map(ask));
      show(cluster, replicas.nodes);
      showLoad(cluster.nodes, usage.nodes);
      showCollections(cluster.shards, usage.nodes);
      byId("reported").textContent = `As ${cluster.node} reported at ${new Date().toLocaleTimeString()}`;
      byId("overview").hidden = false;
      showError(byId("cluster-error"), cluster.waiting_for && { message: `${cluster.node} is waiting for ${cluster.waiting_for}` });
    } catch (error) {
      if (signal.aborted) return;
      // If the last good report stayed on the page, it would look like the present state.
      byId("overview").hidden = true;
      showError(byId("cluster-error"), error);
    }
    await new Promise((wake) => setTimeout(wake, REFRESH_MS));
  }
}

const badge = (state) => element("span", { className: `badge ${state}` }, state);

function show(cluster, reports) {
  const place = (node, { collection, shard }) => `${node}/${collection}/${shard}`;
  const reported = new Map(Object.entries(reports).flatMap(([node, held]) => held.map((it) => [place(node, it), it])));
  const shards = cluster.shards.map((shard) => {
    const holders = [...shard.replicas.map(({ node }) => node), ...(shard.moving ? [shard.moving.to] : [])];
    const replica = (node) => withState(node, shard, reported.get(place(node, shard)), Object.hasOwn(reports, node));
    return { ...shard, replicas: holders.map(replica) };
  });
  const replicas = shards.flatMap((shard) => shard.replicas);
  showTiles(cluster, reports, shards, replicas);
  showNodes(cluster, reports, Map.groupBy(replicas, (replica) => replica.node));
  showCatchingUp(replicas.filter(({ state }) => state !== "serving" && state !== "unreachable"));
  showSplits(cluster.splits);
  showShards(shards);
}

function withState(node, { collection, shard }, report, isReached) {
  const replica = { node, collection, shard, lag_writes: 0, state: isReached ? "rejoining" : "unreachable", ...report };
  return replica.state === "serving" && replica.lag_writes > LAGGING_WRITES ? { ...replica, state: "lagging" } : replica;
}

const serves = ({ state }) => state === "serving" || state === "lagging";

function showTiles({ nodes, leader, zones, repairs_paused_seconds: paused }, reports, shards, replicas) {
  const tile = (label, value, isFine) =>
    element("div", { className: `card tile ${isFine ? "" : "troubled"}` }, element("b", {}, value), label);
  const share = (label, all, isFine) => tile(label, `${number(all.filter(isFine).length)} of ${number(all.length)}`, all.every(isFine));
  byId("tiles").replaceChildren(
    // Only a leader updates `alive`, so it may be out of date. The node must also have answered just now.
    share("nodes alive", nodes, (node) => node.alive && Object.hasOwn(reports, node.name)),
    share("shards searchable", shards, (shard) => leader && shard.replicas.some(serves)),
    share("replicas serving", replicas, serves),
    tile("leads the log", leader ?? "nobody", leader),
    ...(zones.length > 0 ? [share("zones that can be lost", zones, (zone) => zone.can_be_lost)] : []),
    ...(paused > 0 ? [tile("until repairs resume", plural(Math.ceil(paused / 60), "minute"), false)] : []),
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

function showCatchingUp(replicas) {
  const progress = ({ state, from, copied_bytes: value, total_bytes: max, cause, lag_writes }) =>
    state === "copying"
      ? element("label", {}, `${size(value)} of ${size(max)} from ${from}`, element("progress", { max, value }))
      : (cause ?? (lag_writes > 0 ? `${plural(lag_writes, "write")} to replay` : "being checked, or waiting to copy"));
  const rows = replicas.map((it) => [it.node, `${it.collection} / ${it.shard}`, badge(it.state), progress(it)]);
  byId("catching-up").hidden = rows.length === 0;
  fillTable(byId("catching-up").querySelector("table"), ["Node", "Shard", "State", "Progress"], rows);
}

function showSplits(splits = {}) {
  const row = ([name, { shards, replicas: max, ready_replicas: value, waiting_for: nodes }]) => [
    name,
    number(shards),
    element("label", {}, `${number(value)} of ${plural(max, "replica")} ready`, element("progress", { max, value })),
    nodes.length > MOST_NAMED_NODES ? plural(nodes.length, "node") : nodes.join(", ") || "a move",
  ];
  const rows = Object.entries(splits).map(row);
  byId("splits").hidden = rows.length === 0;
  fillTable(byId("splits").querySelector("table"), ["Collection", "New shards", "Progress", "Waiting for"], rows);
}

function showShards(shards) {
  const holder = ({ node, state }) => element("span", { className: `badge ${state}`, title: state }, node);
  const box = ({ shard, replicas, last_write }) =>
    element("div", { className: "shard", title: `last write ${last_write}` }, element("b", {}, String(shard)), ...replicas.map(holder));
  const group = ([name, own]) => [element("h3", {}, name), element("div", { className: "shards" }, ...own.map(box))];
  byId("shards").replaceChildren(...[...Map.groupBy(shards, (shard) => shard.collection)].flatMap(group));
}
