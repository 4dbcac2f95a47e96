// Builds elements from text nodes only. No module parses HTML, so users' text stays text.

/** @typedef {Node | string} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @param {string} className
 * @param {...Child} children
 */
export function createBlock(className, ...children) {
  return createElement("div", { className }, ...children);
}

/**
 * @param {string} title
 * @param {...Child} children
 */
export function createCard(title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement("section", { className: "card", ariaLabel: title }, heading, ...children);
}

/**
 * @param {string} text
 * @param {string} level
 */
export function createBadge(text, level) {
  return createElement("span", { className: `badge ${level}` }, text);
}

/**
 * @param {number} fraction
 * @param {string} text
 * @param {string} level
 */
export function createMeter(fraction, text, level = "") {
  const fill = createBlock(`fill ${level}`);
  fill.style.width = `${Math.min(100, 100 * fraction)}%`;
  return createBlock("meter", text, createBlock("track", fill));
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}
