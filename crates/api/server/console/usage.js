// For operators: what the node that serves this page is doing, and what the collections hold.

import { post, send } from "./api.js";
import { button, byId, element, fillTable, number } from "./dom.js";

const COUNTED_UNASKED = 20;
const WINDOW_MS = 60_000;
const SEARCHES = 'route="/v1/collections/{name}/search"';
const LATENCY = "tideline_request_duration_seconds";

// Returns a function that reads `/metrics` again, and shows the rates since the oldest reading of the last minute.
export function usageMeter(signal) {
  let readings = [];
  return async (node) => {
    const page = await send("GET", "metrics", undefined, signal).catch(() => null);
    byId("usage").hidden = page === null;
    if (page === null) return;
    const now = { at: performance.now(), series: parse(page) };
    readings = [...readings.filter(({ at }) => now.at - at < WINDOW_MS), now];
    const [heading, tiles, note] = byId("usage").children;
    heading.textContent = `Load on ${node}`;
    const tile = ([label, value]) => element("div", { className: "tile" }, element("b", {}, value ?? "–"), label);
    tiles.replaceChildren(...figures(readings[0], now).map(tile));
    note.textContent = "Rates are of the last minute that this page was open. For another node, follow its address above.";
  };
}

function parse(page) {
  const lines = page.split("\n").filter((line) => line && !line.startsWith("#"));
  return new Map(lines.map((line) => [line.slice(0, line.lastIndexOf(" ")), Number(line.slice(line.lastIndexOf(" ")))]));
}

function figures(before, now) {
  const seconds = (now.at - before.at) / 1000;
  const rises = (prefix, label = "") =>
    [...now.series].filter(([name]) => name.startsWith(prefix) && name.includes(label)).map(([name, value]) => [name, value - (before.series.get(name) ?? 0)]);
  const rise = (...series) => rises(...series).reduce((sum, [, value]) => sum + value, 0);
  const rate = (...series) => (seconds > 0 ? (rise(...series) / seconds).toFixed(1) : undefined);
  const searches = rise(`${LATENCY}_count`, SEARCHES);
  const quantile = (share) => {
    if (searches <= 0) return undefined;
    const [bucket] = rises(`${LATENCY}_bucket`, SEARCHES).find(([, count]) => count >= share * searches);
    const bound = Number(/le="([^"]*)"/.exec(bucket)[1]);
    return Number.isFinite(bound) ? `≤ ${number(1000 * bound)} ms` : "over 30 s";
  };
  const gauge = (name) => now.series.get(name);
  return [
    ["searches a second", rate(`${LATENCY}_count`, SEARCHES)],
    ["median search", quantile(0.5)],
    ["99th percentile", quantile(0.99)],
    ["errors a second", rate("tideline_errors_total")],
    [`of ${gauge("tideline_cores")} cores busy`, rate("process_cpu_seconds_total")],
    [`of ${size(gauge("tideline_memory_limit_bytes"))} memory`, size(gauge("tideline_memory_used_bytes"))],
    ["free on disk", size(gauge("tideline_disk_free_bytes"))],
  ];
}

function size(bytes) {
  if (bytes === undefined) return undefined;
  return bytes < 2 ** 30 ? `${(bytes / 2 ** 20).toFixed(0)} MiB` : `${number(Number((bytes / 2 ** 30).toFixed(1)))} GiB`;
}

// Returns a function that lists the collections. A count is a search, so each is made once for a visit to the page,
// one after another, and past the first few only on request.
export function collectionCounter(signal) {
  const counts = new Map();
  let queue = Promise.resolve();
  const count = (name, cell) => {
    cell.textContent = "counting…";
    queue = queue
      .then(() => post(name, "search", { k: 1, count: true }, signal))
      .then(({ count }) => number(count), ({ code }) => (code === "forbidden" ? "not for this key" : "unknown"))
      .then((text) => (cell.textContent = text));
  };
  const countOf = (name) => {
    if (counts.has(name)) return counts.get(name);
    const cell = element("span", {}, button("Count", () => count(name, cell), { className: "quiet" }));
    if (counts.size < COUNTED_UNASKED) count(name, cell);
    counts.set(name, cell);
    return cell;
  };
  return (shards) => {
    const row = ([name, own]) => [name, countOf(name), number(own.length), number(own[0].replicas.length), number(Math.max(...own.map((it) => Number(it.last_write))))];
    fillTable(byId("collections"), ["Collection", "Documents", "Shards", "Replicas of each", "Last write"], [...Map.groupBy(shards, (it) => it.collection)].map(row));
  };
}
