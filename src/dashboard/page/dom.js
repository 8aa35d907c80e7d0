// Element construction and formatting. Strings always become text nodes, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

export function formatNumber(value, digitCount = 0, unit = "") {
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return Number.isFinite(value) ? value.toLocaleString("en-US", options) + unit : "–";
}
