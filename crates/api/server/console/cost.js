// Shows what one search cost: how the cutoff rose while the shards scanned, and how many candidates it saved.

import { element, number, plural, shape } from "./dom.js";

const WIDTH = 460;
const HEIGHT = 190;
const MARGIN = { left: 52, right: 16, top: 14, bottom: 26 };
const TICKS = 4;

export function showCost(card, profile) {
  card.hidden = !profile?.hits_received;
  if (card.hidden) return;
  const { hits_received: sent, hits_without_cutoff: withoutCutoff, cutoffs = [] } = profile;
  const saved = Math.max(0, withoutCutoff - sent);
  card.firstChild.textContent =
    `The last search in this tab: ${plural(profile.shards, "shard")} sent ${plural(sent, "candidate")}; the cutoff saved ${number(saved)}`;
  const bar = (label, value) =>
    element("label", {}, `${label}: ${number(value)}`, element("progress", { value, max: Math.max(sent, withoutCutoff, 1) }));
  const notes = `${number(profile.bytes_received)} bytes received · ${plural(profile.repairs, "repair")}`;
  const bars = element("div", { className: "bars" }, bar("Without a cutoff", withoutCutoff), bar("With it", sent));
  bars.append(element("p", { className: "hint" }, notes));
  const sides = Object.entries(Object.groupBy(cutoffs, (step) => step.side));
  card.lastChild.replaceChildren(...sides.map(([side, steps]) => plot(side, steps)), bars);
}

function plot(side, steps) {
  const scores = steps.map((step) => step.score);
  const low = Math.min(...scores);
  const high = Math.max(...scores);
  const pad = (high - low || Math.abs(high) || 1) / 10;
  const x = scale(0, steps.at(-1).ms * 1.25 || 1, MARGIN.left, WIDTH - MARGIN.right);
  const y = scale(low - pad, high + pad, HEIGHT - MARGIN.bottom, MARGIN.top);
  const floor = HEIGHT - MARGIN.bottom;
  const rises = steps.map(({ ms, score }) => `H${x.place(ms)}V${y.place(score)}`);
  const path = `M${x.place(steps[0].ms)},${floor}${rises.join("")}H${WIDTH - MARGIN.right}`;
  const dot = ({ ms, score, hits_received }) =>
    shape("circle", { cx: x.place(ms), cy: y.place(score), r: 3.5 },
      shape("title", {}, `${score.toPrecision(5)} after ${plural(hits_received, "candidate")}`));
  const level = (score) => [
    shape("line", { x1: MARGIN.left, x2: WIDTH - MARGIN.right, y1: y.place(score), y2: y.place(score) }),
    shape("text", { x: MARGIN.left - 8, y: y.place(score) + 4, "text-anchor": "end" }, score.toPrecision(3)),
  ];
  const moment = (ms) =>
    shape("text", { x: x.place(ms), y: HEIGHT - 6, "text-anchor": "middle" }, `${Number(ms.toPrecision(2))} ms`);
  const picture = shape("svg", { viewBox: `0 0 ${WIDTH + 12} ${HEIGHT}`, role: "img" },
    ...y.ticks.flatMap(level), ...x.ticks.map(moment),
    shape("path", { class: "area", d: `${path}V${floor}Z` }),
    shape("path", { class: "line", d: path }), ...steps.map(dot));
  const caption = element("figcaption", {}, `The ${side} score that a document had to reach`);
  const note = steps.length > 1 ? "" : "One step: the scan was over before it had found enough to report.";
  return element("figure", {}, caption, picture, element("p", { className: "hint" }, note));
}

function scale(from, to, start, end) {
  const ticks = Array.from({ length: TICKS + 1 }, (_, at) => from + ((to - from) * at) / TICKS);
  return { ticks, place: (value) => start + ((value - from) / (to - from)) * (end - start) };
}
