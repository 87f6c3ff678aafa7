// Works out what a collection's attributes are for. A schema gives only their kinds, so the rest is guessed from the names that
// mail and load files use. A guess only chooses what is shown first: every attribute can be shown and filtered on.

import { hasTrait, isMetadata, privilegeFieldsOf } from "./privilege.js";

const MAX_OPEN_FACETS = 4;
const MAX_PLAIN_COLUMNS = 3;
const RECIPIENTS = /^(e?mail_?)?(to|cc|bcc|recipients?|participants?)$/i;

export function layoutOf({ name, attributes: kinds, cluster_by: scope, model }) {
  const ofKind = (...wanted) => Object.keys(kinds).filter((it) => wanted.includes(kinds[it]));
  const named = (pattern, ...wanted) => ofKind(...wanted).find((it) => pattern.test(it));
  const date = named(/^family_?date$/i, "date") ?? named(/sent|^date$/i, "date") ?? ofKind("date")[0];
  const title = named(/subject|title/i, "text", "keyword") ?? ofKind("text")[0];
  const sender = named(/^(e?mail_?)?(from|sender|author)$/i, "keyword");
  const custodian = named(/custodian/i, "keyword", "keywords");
  const families = ofKind("keyword").filter((it) => hasTrait(it, "family"));
  const [family] = families;
  const recipients = ofKind("keywords", "keyword").filter((it) => RECIPIENTS.test(it)).sort().reverse();
  // Metadata is exported unasked and never read for marks, so no coding may go there.
  const codable = (kind) => ofKind(kind).filter((it) => !isMetadata(it, scope) && it !== scope && it !== custodian);
  const tags = codable("keywords");
  const flags = codable("boolean");
  const known = [date, sender ?? custodian, title].filter(Boolean);
  const others = Object.keys(kinds).filter((it) => !tags.includes(it));
  const columns = [...new Set([...known, ...others])].slice(0, MAX_PLAIN_COLUMNS).concat(tags.slice(0, 1));
  const openFacets = distinct([tags[0], scope, custodian, sender, recipients[0]]).slice(0, MAX_OPEN_FACETS);
  return {
    name, kinds, scope, model, date, title, family, families, tags, flags, columns, ofKind,
    privilegeFields: privilegeFieldsOf(kinds, scope),
    heading: distinct([sender, ...recipients, date, custodian]),
    openFacets,
    filters: distinct([...openFacets, ...flags, ...recipients, ...ofKind("keyword", "keywords", "integer", "date", "boolean")]),
  };
}

const distinct = (names) => [...new Set(names.filter(Boolean))];

// The attributes that a row of the table needs, if it has these columns.
export function neededBy(columns, { kinds, title, family, privilegeFields }) {
  const names = [...columns, title, family, "file_name", "media_type", "is_attachment", ...privilegeFields.map(({ name }) => name)];
  return distinct(names).filter((name) => Object.hasOwn(kinds, name));
}

export const valueOf = (hit, name) => (Object.hasOwn(hit.attributes ?? {}, name) ? hit.attributes[name] : undefined);

export const titleOf = (hit, layout) => display(valueOf(hit, layout.title) || valueOf(hit, "file_name") || valueOf(hit, "media_type"));

// A load file names a family by the id of its first document, so any other member is an attachment. That only holds
// if the name has the form of an id.
export function isAttachment(hit, { family }) {
  const parent = valueOf(hit, family);
  return valueOf(hit, "is_attachment") ?? (typeof parent === "string" && parent !== hit.id && shapeOf(hit.id).startsWith(shapeOf(parent)));
}

const shapeOf = (id) => id.replace(/\d/g, "0");

export const caption = (name) => name.replaceAll("_", " ").replace(/^./, (first) => first.toUpperCase());

export function display(value, kind) {
  if (value === undefined || value === null) return "";
  if (kind === "date") return `${value.slice(0, 16).replace("T", " ")} UTC`;
  if (kind === "boolean") return value ? "yes" : "no";
  // A character that reverses the direction of writing could make "invoice…fdp.exe" look like a PDF.
  return [value].flat().join("; ").replace(/[\u202a-\u202e\u2066-\u2069]/g, "\ufffd");
}
