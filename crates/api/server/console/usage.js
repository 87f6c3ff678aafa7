// The tables of the operators' page that show each node's load, and what each collection holds.

import { post } from "./api.js";
import { button, byId, element, fillTable, number } from "./dom.js";

// Counting a collection's documents takes a search, so only this many are counted without a click.
const COUNTED_AUTOMATICALLY = 20;
// A node refuses writes once this share of its memory is in use.
const FULL_MEMORY_SHARE = 0.75;
const UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const UNKNOWN = "–";

export function size(bytes) {
  if (bytes === null) return UNKNOWN;
  const power = Math.min(UNITS.length - 1, Math.floor(Math.log2(Math.max(1, Number(bytes))) / 10));
  return `${rounded(Number(bytes) / 1024 ** power)} ${UNITS[power]}`;
}

const rounded = (value) => number(Number(value.toFixed(value < 1 ? 2 : value < 100 ? 1 : 0)));

const latency = (ms) => (ms === null ? UNKNOWN : `${rounded(ms)} ms`);

const sum = (values) => values.reduce((total, value) => total + Number(value), 0);

const flagged = (text, isBad) => element("span", { className: isBad ? "troubled" : "" }, text);

// Returns a function that draws the load of all nodes. It remembers each report, because a node tells only its
// total CPU time, and the number of busy cores is the rise since the last one.
export function loadTable() {
  let last = { at: 0, usage: {} };
  return (nodes, usage) => {
    const now = { at: performance.now(), usage };
    const busyCores = (name) => {
      const rise = usage[name].cpu_seconds - last.usage[name]?.cpu_seconds;
      return rise >= 0 ? ((1000 * rise) / (now.at - last.at)).toFixed(1) : UNKNOWN;
    };
    const row = ({ name }) => [name, ...(Object.hasOwn(usage, name) ? figures(usage[name], busyCores(name)) : [flagged("no report", true), ...Array(7).fill("")])];
    const headings = ["Node", "Searches a second", "Failures a second", "Median", "99th percentile", "Cores busy", "Memory", "Data", "Free disk"];
    fillTable(byId("load"), headings, nodes.map(row));
    last = now;
  };
}

function figures(node, busyCores) {
  const isMemoryFull = Number(node.memory_used_bytes) >= FULL_MEMORY_SHARE * Number(node.memory_limit_bytes);
  return [
    rounded(node.searches_per_second),
    flagged(rounded(node.failures_per_second), node.failures_per_second > 0),
    latency(node.median_ms),
    latency(node.p99_ms),
    `${busyCores} of ${node.cores}`,
    flagged(`${size(node.memory_used_bytes)} of ${size(node.memory_limit_bytes)}`, isMemoryFull),
    size(sum(Object.values(node.collection_bytes))),
    size(node.disk_free_bytes),
  ];
}

// Returns a function that draws the collections. Each is counted once for a visit to the page, one after another.
export function collectionTable(signal) {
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
    if (counts.size < COUNTED_AUTOMATICALLY) count(name, cell);
    counts.set(name, cell);
    return cell;
  };
  return (shards, usage) => {
    const row = ([name, own]) => {
      const lastWrite = Math.max(...own.map((shard) => Number(shard.last_write)));
      return [name, countOf(name), sizeOf(name, own, usage), number(own.length), number(own[0].replicas.length), number(lastWrite)];
    };
    const headings = ["Collection", "Documents", "Size of all replicas", "Shards", "Replicas of each", "Last write"];
    fillTable(byId("collections"), headings, [...Map.groupBy(shards, (shard) => shard.collection)].map(row));
  };
}

function sizeOf(collection, shards, usage) {
  const sizes = Object.values(usage).filter((node) => Object.hasOwn(node.collection_bytes, collection));
  const isComplete = shards.every(({ replicas }) => replicas.every(({ node }) => Object.hasOwn(usage, node)));
  return `${isComplete ? "" : "at least "}${size(sum(sizes.map((node) => node.collection_bytes[collection])))}`;
}
