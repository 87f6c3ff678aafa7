// What a node objects to in an export, as warnings with their choices. The page judges nothing: a ticked box becomes a waiver
// that names what the user was warned of, and lasts for this one export.

import { post, toJson } from "./api.js";
import { button, byId, element, plural } from "./dom.js";
import { display } from "./layout.js";
import { countsByPresence, keyOfMarks, readMarks } from "./privilege.js";
import { hiddenSince } from "./reread.js";

const IDS_A_REQUEST = 5000;
const LISTED_VALUES = 10;
// A node may leave out some if there are this many.
const MANY_UNTRACED = 1000;

// The marks that the user has withheld without their families, since this export began.
const withheldAlone = new Set();
const marksOf = (objections) => objections.flatMap(({ value, holders }) => holders.map((holder) => toJson([value, holder])));

export const beginExport = () => withheldAlone.clear();

// Each objection gets the number of its `request`. `waiversFor` gives the waivers for that.
export async function objectionsTo(result, hits, waiversFor = () => ({}), signal = undefined) {
  const { collection, withholdings, relatedBy, isRerun, request: { scope, snapshot, filter, text, vector } } = result;
  const question = {
    scope,
    snapshots: [snapshot],
    families: relatedBy ? [relatedBy] : [],
    withheld: withholdings.map((it) => it.filter.not),
    negations_of: isRerun ? filter : undefined,
    unchanged: true,
  };
  const all = [];
  for (let request = 0; request === 0 || request * IDS_A_REQUEST < hits.length; request++) {
    const ids = hits.slice(request * IDS_A_REQUEST, (request + 1) * IDS_A_REQUEST).map(({ id }) => id);
    const ranked_within = request === 0 && (text !== undefined || vector !== undefined) ? filter : undefined;
    const { objections } = await post(collection, "objections", { ...question, ids, ranked_within, waived: waiversFor(request) }, signal);
    for (const objection of objections) all.push({ ...objection, request });
  }
  return all;
}

const distinct = (objections, field) => [...new Set(objections.flatMap((it) => it[field]))];

const ofMarks = (objections) => ({ attribute: objections[0].value.attribute, values: objections.map(({ value }) => value.value) });

// For each kind of warning: which objections share one, how it looks, and what its box waives.
const KINDS = [
  { key: (it) => ["marked", "marked_relative"].includes(it.cause) && it.value.attribute, show: warningOfMarks, waive: (all) => ({ marks: [{ ...ofMarks(all), holders: distinct(all, "holders") }] }) },
  { key: (it) => it.cause === "maybe_marked" && it.value.attribute, show: warningOfUnknown, waive: (all) => ({ marks: [{ ...ofMarks(all), only_unknown: true }] }) },
  { key: (it) => ["removed_relative", "purged_relative"].includes(it.cause), show: warningOfRemoved, waive: (all) => ({ released: distinct(all, "holders") }) },
  { key: (it) => it.cause === "withheld_relative" && !it.is_later && !it.negated, show: warningOfUnfound },
  { key: (it) => it.cause === "untraced_purge", show: warningOfUntraced, waive: ([{ holders }]) => ({ unrelated: holders.length < MANY_UNTRACED ? holders : ["*"] }) },
  { key: (it) => it.cause === "withheld" && it.negated && !it.negated.related && toJson(it.negated), show: warningOfNegation, waive: (all) => ({ unwithheld: distinct(all, "ids") }) },
  { key: (it) => it.cause === "filtered_key" && it.withheld_by === undefined, show: warningOfFilter, waive: () => ({ hidden_relatives: true }) },
];

// Each warning has its `element`, its `consent` and its `objections`. `withhold` makes the buttons that add a field to the query.
export function warningsOf(objections, hits, withhold, layout) {
  // Only the first values get buttons, so those are the ones of the first hits.
  const ranks = new Map(hits.map(({ id }, rank) => [id, rank]));
  const ranked = objections.map((it) => ({ ...it, rank: it.ids.reduce((best, id) => Math.min(best, ranks.get(id)), hits.length) }));
  ranked.sort((one, other) => one.rank - other.rank);
  return KINDS.flatMap(({ key, show, waive }) =>
    [...Map.groupBy(ranked.filter(key), key).values()].map((own) => {
      const consent = element("input", { type: "checkbox" });
      return { element: show(own, (label, checked = false) => labelled(Object.assign(consent, { checked }), label), withhold, layout), consent, objections: own, waive };
    }),
  );
}

// The waivers of the ticked boxes, for one request.
export function waiversOf(warnings, request) {
  const waived = {};
  for (const { objections, waive } of warnings.filter(({ consent }) => consent.checked)) {
    const own = objections.filter((it) => it.request === request);
    for (const [name, value] of own.length > 0 ? Object.entries(waive(own)) : []) waived[name] = waived[name]?.concat(value) ?? value;
  }
  return waived;
}

export const warning = (text, choices) => element("div", { className: "warning", role: "alert" }, text, element("div", { className: "row" }, ...choices));

export const labelled = (box, label) => element("label", { className: "inline" }, box, label);

export function remedy(label, withhold) {
  return button(label, () => {
    byId("export-dialog").close();
    withhold();
  });
}

function marksIn(objections) {
  const [{ value: { attribute, kind } }] = objections;
  return { field: { name: attribute, kind }, values: [...new Set(objections.map(({ value }) => value.value))] };
}

function warningOfMarks(objections, consent, withhold, { family }) {
  const { field, values } = marksIn(objections);
  const key = keyOfMarks(field, values);
  const own = new Set(distinct(objections.filter(({ cause }) => cause === "marked"), "holders"));
  const others = distinct(objections, "holders").filter((id) => !own.has(id));
  const marks = marksOf(objections);
  const noteAlone = () => {
    for (const mark of marks) withheldAlone.add(mark);
  };
  const choices = [
    ...(own.size > 0 ? withhold(others.length > 0 ? "Withhold only the marked ones" : "Withhold them", "withhold", key, noteAlone) : []),
    ...(family ? withhold("Withhold their whole families", "withhold_families", key) : []),
    own.size > 0 ? consent("Export them too") : consent("Export the rest of their families", marks.every((it) => withheldAlone.has(it))),
  ];
  const { label } = readMarks(key);
  const found = [own.size > 0 && `${plural(own.size, "document")} marked ${label}`, others.length > 0 && `relatives of ${plural(others.length, own.size > 0 ? "other" : "document")} marked ${label}, such as ${others[0]}`];
  return warning(`This search finds ${found.filter(Boolean).join(", and ")}. An export stops at any of them, unless you choose:`, choices);
}

function warningOfUnknown(objections, consent, withhold) {
  const { field, values } = marksIn(objections);
  const listed = countsByPresence(field) ? ["them"] : values.slice(0, LISTED_VALUES);
  const choices = [
    ...listed.flatMap((value) => withhold(`Withhold ${countsByPresence(field) ? "all" : `“${display(value, field.kind)}”`}`, "withhold", keyOfMarks(field, [value]))),
    consent(`No such value of ${field.name} is a mark of privilege`),
  ];
  const shortened = (value) => display(value, field.kind).slice(0, 80);
  const others = countsByPresence(field) ? [] : values.slice(LISTED_VALUES).map(shortened);
  if (others.length > 0) choices.push(element("details", {}, element("summary", {}, plural(others.length, "more value")), others.join(", ")));
  const among = `${values.slice(0, LISTED_VALUES).map(shortened).join(", ")}${values.length > LISTED_VALUES ? ", …" : ""}`;
  return warning(`Only you can tell whether ${field.name} marks ${plural(distinct(objections, "ids").length, "document")} as privileged: ${among}. An export stops unless you choose:`, choices);
}

function warningOfRemoved(objections, consent, withhold) {
  const gone = distinct(objections, "holders");
  const text = `This search finds relatives of ${plural(gone.length, "document")} that had a mark when deleted or replaced, or may have had one when purged or moved out of your sight, such as ${gone[0]}.`;
  const choices = [...withhold("Withhold their families", "withhold", keyOfMarks({ name: "_id" }, distinct(objections, "ids"))), consent("Export those relatives")];
  return warning(`${text} An export stops at any of them, unless you choose:`, choices);
}

// A search finds a family by its value within the scope. So it misses a parent without that value, and a member in another scope.
function warningOfUnfound(objections, _consent, withhold) {
  const ids = distinct(objections, "ids");
  const text = `This search still finds ${plural(ids.length, "relative")} of withheld documents, such as ${objections[0].holders[0]}.`;
  return warning(`${text} An export stops until you choose:`, withhold("Withhold those too", "withhold", keyOfMarks({ name: "_id" }, ids)));
}

function warningOfUntraced(objections, consent) {
  const purged = distinct(objections, "holders");
  const text = `The families of ${plural(purged.length, "purged document")}, such as ${purged[0]}, were not recorded, and so are not withheld.`;
  return warning(`${text} An export stops unless you choose:`, [consent("Export their relatives, if there are any")]);
}

function warningOfNegation(objections, consent) {
  const text = `This search leaves out ${toJson(objections[0].negated).slice(0, 200)}, which now holds for ${plural(distinct(objections, "ids").length, "document")} that it found.`;
  return warning(`${text} An export stops unless you choose:`, [consent("That condition is not meant to withhold")]);
}

function warningOfFilter(objections, consent) {
  const text = `Your access hides some documents from you, so ${plural(distinct(objections, "ids").length, "document")} may have a privileged relative that you can't see.`;
  return warning(`${text} Ask someone who sees all documents to export, or choose:`, [consent("Export without checking hidden relatives")]);
}

const CHOOSE = "Export again to choose what to do with it";

// The error for an objection that is left at an export's end. `warnings` are those that the user has seen.
export function refusalOf({ cause, value, withheld_by, negated, ids: [id], holders: [holder] }, warnings, { withholdings }) {
  if (cause === "unseen") return hiddenSince();
  const wasShown = warnings.some(({ objections }) => objections.some((it) => toJson(it.value) === toJson(value) && it.holders.includes(holder)));
  const isMarked = `is ${wasShown ? "" : "now "}marked`;
  const { marked, familiesOf = marked ?? "in a way that this search withholds" } = withholdings[withheld_by] ?? {};
  const ofFamily = `the family of ${id} now has a document marked ${familiesOf}. Search again`;
  const hasGone = `a relative of a hit, has gone and may have been privileged. ${CHOOSE}`;
  const isOfFamilies = negated?.related || withholdings[withheld_by]?.familiesOf;
  const reasons = {
    changed: `${id} has gone or been replaced since. Search again, or use “tideline export”`,
    marked: `${holder} ${isMarked} ${value?.attribute}. ${CHOOSE}`,
    maybe_marked: `${holder} ${isMarked} with a value of ${value?.attribute} that may mean privilege. ${CHOOSE}`,
    marked_relative: `${holder}, a relative of a hit, ${isMarked} ${value?.attribute}. ${CHOOSE}`,
    withheld: isOfFamilies ? ofFamily : marked ? `${id} is now marked ${marked}, which you have withheld. Search again` : `this search would now leave ${id} out. Search again`,
    withheld_relative: ofFamily,
    unseen_relative: `${holder}, a relative of a hit, has been moved out of your sight. Search again`,
    removed_relative: `${holder}, ${hasGone}`,
    purged_relative: `${holder}, ${hasGone}`,
    untraced_purge: `${holder}, perhaps ${hasGone}`,
    filtered_key: "a filter can hide a document from you, and its family would not be withheld. Ask someone who sees all documents to export",
    no_families: "the families of the withheld documents are in no attribute that is named like a family. Use “tideline export --families”",
  };
  return new Error(`Nothing was exported, because ${reasons[cause] ?? cause}.`);
}
