// Updates the page in place, which keeps focus, selection, typed text and the scroll offset.
const REFRESH_INTERVAL_MS = 15_000;
const RETRY_INTERVAL_MS = 5_000;
const MAX_AGE_MS = 30_000;

let updateTime = Date.now();
let isRefreshing = false;
let refreshTimer = setTimeout(refreshPage, document.getElementById('error') ? RETRY_INTERVAL_MS : REFRESH_INTERVAL_MS);

/** Returns what identifies a node among its siblings. @param {Node} node */
function getNodeKey(node) {
  if (!(node instanceof Element)) return node.nodeName;
  return [node.nodeName, ...['id', 'data-key', 'href'].map((name) => node.getAttribute(name))].join();
}

/** Makes target equal to source, and reuses the descendants that both have. @param {Node} target @param {Node} source */
function updateNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (!(target instanceof Element && source instanceof Element)) {
    target.nodeValue = source.nodeValue;
    return;
  }
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  const unmatched = Map.groupBy(target.childNodes, getNodeKey);
  const children = [...source.childNodes].map((child) => {
    const existing = unmatched.get(getNodeKey(child))?.shift();
    if (existing) updateNode(existing, child);
    return existing ?? child;
  });
  for (const child of [...unmatched.values()].flat()) child.remove();
  children.forEach((child, index) => {
    if (target.childNodes[index] !== child) target.insertBefore(child, target.childNodes[index] ?? null);
  });
}

/** Replaces the health summary with a warning, until the next update. @param {string} cause */
function markStale(cause) {
  document.title = 'Not current: Keyforge console';
  document.body.className = 'stale';
  Object.assign(document.getElementById('health') ?? {}, { className: 'critical', textContent: 'Not current' });
  document.getElementById('stale-cause')?.replaceChildren(cause);
}

function checkAge() {
  if (Date.now() - updateTime > MAX_AGE_MS && document.body.className !== 'stale') markStale('An update is overdue.');
}

async function refreshPage() {
  if (isRefreshing) return;
  isRefreshing = true;
  clearTimeout(refreshTimer);
  let delay = RETRY_INTERVAL_MS;
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(MAX_AGE_MS) });
    const received = new DOMParser().parseFromString(await response.text(), 'text/html');
    if (response.ok || (document.getElementById('error') && received.getElementById('error'))) {
      const focused = document.activeElement;
      document.title = received.title;
      updateNode(document.body, received.body);
      if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
      updateTime = Date.now();
      if (response.ok) delay = REFRESH_INTERVAL_MS;
    } else {
      markStale(received.getElementById('error')?.textContent ?? `The update has HTTP status ${response.status}.`);
    }
  } catch {
    markStale('The command "keyforge console" does not respond.');
  }
  isRefreshing = false;
  refreshTimer = setTimeout(refreshPage, delay);
}

setInterval(checkAge, 1000);
document.addEventListener('visibilitychange', () => {
  checkAge();
  if (!document.hidden) void refreshPage();
});
