// Everything reaches the page as text nodes. The page's policy makes the browser refuse any string as markup.

export const $ = (id) => document.getElementById(id);
export const count = (number) => number.toLocaleString("en");
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (share) => `${short(100 * share)}%`;
export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;
// Sites name their metrics, and may choose "constructor".
export const own = (object, key) => (Object.hasOwn(object, key) ? object[key] : null);

export function short(number, digits = 3) {
  if (number === null) return "-";
  const plain = number === 0 || (Math.abs(number) >= 1e-3 && Math.abs(number) < 1e6);
  return plain ? String(Number(number.toPrecision(digits))) : number.toExponential(1);
}

export function clock(seconds) {
  const moment = new Date(seconds * 1000);
  return moment.toDateString() === new Date().toDateString() ? moment.toLocaleTimeString() : moment.toLocaleString();
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${short(bytes / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 120) return `${short(seconds)} s`;
  return seconds < 7200 ? `${short(seconds / 60)} min` : `${short(seconds / 3600)} h`;
}

export function element(tag, { dataset, ...properties }, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  Object.assign(node.dataset, dataset);
  node.append(...children);
  return node;
}

export const span = (className, ...children) => element("span", { className }, ...children);
export const badge = (state) => span(state, state);
// Isolated, so that a name in a right-to-left script cannot reorder the text around it. A browser would show several spaces as one.
export const named = (site) => element("bdi", {}, ...site.split(/( {2,})/).map((part, index) => (index % 2 ? span("spaces", part) : part)));
export const figure = (label, ...value) => element("div", {}, element("dt", {}, label), element("dd", {}, ...value));
export const button = (label, dataset, more = {}) => element("button", { type: "button", dataset, ...more }, label);

// Whether the buttons that change something are drawn at all, and whether they work.
export const actions = { areShown: false, areOn: false };
export const action = (label, dataset, more = {}) => (actions.areShown ? button(label, dataset, { ...more, disabled: !actions.areOn || Boolean(more.disabled) }) : "");

function update(old, fresh) {
  const [before, after] = [old, fresh].map((node) => [...node.childNodes]);
  for (const [index, child] of after.entries()) {
    const was = before[index];
    if (!was) old.append(child);
    else if (was.isEqualNode(child)) continue;
    else if (was.cloneNode().isEqualNode(child.cloneNode())) update(was, child);
    else was.replaceWith(child);
  }
  for (const was of before.slice(after.length)) was.remove();
}

// Replaces only the nodes that have changed, so that a selection, a tooltip or the focus elsewhere survives the refresh.
export function fill(id, ...children) {
  const fresh = $(id).cloneNode();
  fresh.append(...children);
  update($(id), fresh);
}

export function choices(id, options, chosen) {
  fill(id, ...options.map(([value, label]) => element("option", { value }, label)));
  $(id).value = chosen;
}

// `numbers` lists the columns that are set flush right.
export function table(id, headings, rows, numbers = []) {
  const cell = (tag) => (content, column) => element(tag, numbers.includes(column) ? { className: "number" } : {}, content);
  const row = (tag, cells) => element("tr", {}, ...cells.map(cell(tag)));
  const body = rows.length ? rows.map((cells) => row("td", cells)) : [row("td", [span("quiet", "None")])];
  fill(id, element("thead", {}, row("th", headings)), element("tbody", {}, ...body));
}
