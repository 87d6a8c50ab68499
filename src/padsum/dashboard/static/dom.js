// Builds and updates elements. All text from the server is inserted as text, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createBadge = (text, severity = "") => createElement("span", { class: `badge ${severity}` }, text);

/** Like `replaceChildren`, but keeps every node that it can, and with it the selection and the focus. */
export function patchChildren(parent, ...children) {
  children.forEach((child, index) => {
    const node = child instanceof Node ? child : document.createTextNode(child);
    const current = parent.childNodes[index];
    if (!current) parent.append(node);
    else if (current.nodeName !== node.nodeName) current.replaceWith(node);
    else if (!current.isEqualNode(node)) patchNode(current, node);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function patchNode(current, node) {
  if (node instanceof Text) {
    current.data = node.data;
    return;
  }
  for (const name of current.getAttributeNames()) if (!node.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    // The content security policy forbids setting the style attribute.
    if (name === "style") current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  patchChildren(current, ...node.childNodes);
}

export const renderInto = (id, ...children) => patchChildren(getElement(id), ...children);

/** `headings` are strings or `th` elements. */
export function renderTable(id, headings, rows) {
  const headingCells = headings.map((heading) => (heading instanceof Node ? heading : createElement("th", {}, heading)));
  // A narrow screen shows each cell beside its heading.
  const createCell = (cell, index) => createElement("td", { "data-heading": headingCells[index].textContent }, cell);
  const createRow = (cells) => createElement("tr", {}, ...cells.map(createCell));
  const head = createElement("thead", {}, createElement("tr", {}, ...headingCells));
  renderInto(id, head, createElement("tbody", {}, ...rows.map(createRow)));
}
