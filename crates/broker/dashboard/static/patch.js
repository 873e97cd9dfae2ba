/** Updates the page in place, so that focus, selected text and a click in progress survive. */

/** @type {(node: Node) => string | undefined} */
function getKey(node) {
  return node instanceof HTMLElement ? node.dataset.key : undefined;
}

/** @type {(node: Node) => boolean} */
function isInUse(node) {
  const selection = getSelection();
  return node.contains(document.activeElement) || (!!selection?.toString() && selection.containsNode(node, true));
}

/** @type {(first: Node, second: Node) => boolean} */
function isBefore(first, second) {
  return (first.compareDocumentPosition(second) & Node.DOCUMENT_POSITION_FOLLOWING) !== 0;
}

/** @type {(current: Node, next: Node) => void} */
function patchNode(current, next) {
  if (!(current instanceof Element && next instanceof Element)) {
    if (current.nodeValue !== next.nodeValue) current.nodeValue = next.nodeValue;
    return;
  }
  for (const name of new Set([...current.getAttributeNames(), ...next.getAttributeNames()])) {
    const value = next.getAttribute(name);
    if (value === current.getAttribute(name)) continue;
    if (value === null) current.removeAttribute(name);
    // The content security policy forbids setting this attribute directly.
    else if (name === "style") /** @type {HTMLElement} */ (current).style.cssText = value;
    else current.setAttribute(name, value);
  }
  patchChildren(current, [...next.childNodes]);
}

/**
 * Makes the children of `parent` equal to `nodes`. A child is reused for the node with its tag and
 * `data-key`. A table row in use stays, marked as outdated, after its key has disappeared.
 * @type {(parent: Element, nodes: Node[]) => void}
 */
export function patchChildren(parent, nodes) {
  const unused = [...parent.childNodes];
  const children = nodes.map((node) => {
    const index = unused.findIndex((child) => child.nodeName === node.nodeName && getKey(child) === getKey(node));
    if (index < 0) return node;
    const [child] = unused.splice(index, 1);
    patchNode(child, node);
    return child;
  });
  for (const child of unused) {
    if (child instanceof HTMLTableRowElement && child.querySelector("a") && isInUse(child)) {
      child.classList.add("outdated");
      children.push(child);
    } else {
      child.remove();
    }
  }
  // Moving a node drops its focus and selection, so the others move around those in use. If two of
  // those change their order, one must move.
  let cursor = parent.firstChild;
  for (const child of children) {
    const isAhead = child.parentNode === parent && cursor && isBefore(cursor, child);
    if (child === cursor || (isAhead && isInUse(child))) cursor = child.nextSibling;
    else parent.insertBefore(child, cursor);
  }
}
