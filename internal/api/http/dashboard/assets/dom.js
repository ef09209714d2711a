// All text enters the page as text nodes, so names, messages and events are never parsed as HTML.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, { dataset, ...properties }, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  Object.assign(element.dataset, dataset);
  element.append(...children);
  return element;
}

// moveFocus gives the keyboard focus to an element that replaces a control.
export function moveFocus(element) {
  element.tabIndex = -1;
  element.focus({ preventScroll: true });
}

export function createState(state) {
  return createElement("span", { className: state }, state);
}

// setText leaves equal text alone, because replacing a text node clears its selection.
export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

// createMessageNodes shows the parts of message that are between backticks as code.
export function createMessageNodes(message) {
  return message.split(/`([^`]+)`/).map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
}

// setMessage is setText for a message of a member or of this page, which may name commands.
export function setMessage(id, message) {
  const element = getElement(id);
  const updated = createElement("p", {}, ...createMessageNodes(message));
  if (element.textContent !== updated.textContent) element.replaceChildren(...updated.childNodes);
}

function getKey(element) {
  return element.dataset.key ?? element.textContent;
}

function listFocusable(element) {
  return [element, ...element.querySelectorAll("a, button")];
}

// updateChildren is replaceChildren, except that it keeps each child that is unchanged or has selected text.
// Children are matched by data-key, or else by text. A selected child that has changed gets data-outdated.
export function updateChildren(parent, children) {
  const focused = document.activeElement;
  const focusedChild = [...parent.children].find((child) => child.contains(focused));
  const focusIndex = focusedChild && listFocusable(focusedChild).indexOf(focused);
  const selection = getSelection();
  const range = selection.isCollapsed ? undefined : selection.getRangeAt(0);
  const selected = new Set([...parent.children].filter((child) => range?.intersectsNode(child)));
  const existingByKey = new Map([...parent.children].map((child) => [getKey(child), child]));
  const outdated = new Set(selected);
  for (const child of parent.children) delete child.dataset.outdated;
  const updated = new Set(children.map((child) => {
    const existing = existingByKey.get(getKey(child));
    existingByKey.delete(getKey(child));
    const isUnchanged = child.isEqualNode(existing ?? null);
    if (isUnchanged) outdated.delete(existing);
    return isUnchanged || selected.has(existing) ? existing : child;
  }));
  for (const child of outdated) child.dataset.outdated = "";
  for (const child of [...parent.children]) {
    if (!updated.has(child) && !selected.has(child)) child.remove();
  }
  // Moving a node clears its selection, so the other children move around the selected ones.
  let previous;
  for (const child of updated) {
    const next = previous ? previous.nextSibling : parent.firstChild;
    if (child !== next && !selected.has(child)) parent.insertBefore(child, next);
    previous = child;
  }
  // Replacing or moving a node also takes the keyboard focus from it.
  if (focusedChild && document.activeElement !== focused) {
    const successor = [...parent.children].find((child) => getKey(child) === getKey(focusedChild));
    if (successor) listFocusable(successor)[focusIndex]?.focus({ preventScroll: true });
  }
}
