// Creates elements, and updates the page in place, so that a refresh keeps the selection.

// String children become text nodes, so no name is ever parsed as markup.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// Identifies `element` among its siblings from one refresh to the next.
export function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

// Siblings without a key are identified by their order.
function indexNodes(nodes) {
  let index = 0;
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? `#${index++}`}`;
  return new Map([...nodes].map((node) => [getKey(node), node]));
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node instanceof Text) {
    node.data = template.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...template.getAttributeNames()])) {
    if (template.hasAttribute(name)) node.setAttribute(name, template.getAttribute(name));
    else node.removeAttribute(name);
  }
  updateChildren(node, template.childNodes);
}

// Makes the children of `parent` equal to `templates`, and touches no node that is equal already.
export function updateChildren(parent, templates) {
  const [currentNodes, templateNodes] = [parent.childNodes, templates].map(indexNodes);
  for (const [key, node] of currentNodes) {
    if (!templateNodes.has(key)) node.remove();
  }
  let nextNode = parent.firstChild;
  for (const [key, template] of templateNodes) {
    const node = currentNodes.get(key) ?? template;
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
    if (node !== template) updateNode(node, template);
  }
}
