// Polls status.json and renders it. Names and keys are untrusted, so they reach the document only
// through textContent.

/**
 * @typedef {{id: number, endpoint: string, role: string, ready: boolean, revision: number | null,
 *   row_count?: number, memory_bytes?: number, disk_bytes?: number, detail: string,
 *   quota: {memory_used_bytes: number, memory_quota_bytes: number, disk_used_bytes: number,
 *   disk_quota_bytes: number} | null}} NodeStatus
 * @typedef {{name: string, address: {host: string, port: number}, node_id: number,
 *   state: string, revision: number,
 *   lag_revisions: number, loaded_bytes: number, total_bytes: number}} MirrorStatus
 * @typedef {{name: string, state: string, indexed_row_count: number, covered_row_count: number,
 *   entry_count: number,
 *   failure: string}} IndexStatus
 * @typedef {{index_name: string, key: string, conflict_count: number}} HotEntry
 * @typedef {{cluster_id: string | null, leader_id: number | null, revision: number | null,
 *   cluster_upgraded: boolean | null,
 *   commit_latency: {p50_micros: number, p99_micros: number}, nodes: NodeStatus[],
 *   mirrors: MirrorStatus[], backups: MirrorStatus[], indexes: IndexStatus[],
 *   hot_entries: HotEntry[]}} ClusterStatus
 * @typedef {{timeMillis: number, rate: number, p50: number, p99: number}} Sample
 */

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 15_000;
const PLOT_WINDOW_MILLIS = 120_000;
const PLOT_AREA = { left: 55, right: 555, top: 10, bottom: 150 };

/** @type {Sample[]} */
let samples = [];
/** @type {{timeMillis: number, status: ClusterStatus} | undefined} */
let previousPoll;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {number | null | undefined} value */
function formatNumber(value) {
  return value?.toLocaleString("en-US", { maximumFractionDigits: 2 }) ?? "";
}

/** @param {number | undefined} byteCount */
function formatBytes(byteCount) {
  return byteCount === undefined ? "" : `${formatNumber(Math.ceil(byteCount / 2 ** 20))} MiB`;
}

/** @param {number} completed @param {number} total */
function formatProgress(completed, total) {
  return total === 0 ? "" : `${Math.floor((100 * completed) / total)}%`;
}

/**
 * @template T
 * @param {string} id
 * @param {T[]} items
 * @param {(item: T) => boolean} isHealthy
 * @param {(item: T) => Record<string, string | number>} getCellsByHeading
 */
function renderTable(id, items, isHealthy, getCellsByHeading) {
  const table = /** @type {HTMLTableElement} */ (getElement(id));
  table.replaceChildren();
  const headingRow = table.insertRow();
  for (const heading of items.length === 0 ? ["None"] : Object.keys(getCellsByHeading(items[0]))) {
    headingRow.appendChild(document.createElement("th")).textContent = heading;
  }
  for (const item of items) {
    const row = table.insertRow();
    row.classList.toggle("warning", !isHealthy(item));
    for (const value of Object.values(getCellsByHeading(item))) {
      row.insertCell().textContent = String(value);
    }
  }
}

/** @param {string} name @param {Record<string, string | number>} attributes @param {string} text */
function createSvgElement(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [attribute, value] of Object.entries(attributes)) {
    element.setAttribute(attribute, String(value));
  }
  element.textContent = text;
  return element;
}

/** @param {string} id @param {("rate" | "p50" | "p99")[]} fields @param {number} nowMillis */
function renderPlot(id, fields, nowMillis) {
  const { left, right, top, bottom } = PLOT_AREA;
  const maxValue = Math.max(
    1,
    ...samples.flatMap((sample) => fields.map((field) => sample[field])),
  );
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  const axisMax = Math.ceil(maxValue / magnitude) * magnitude;
  const toY = (/** @type {number} */ value) => bottom - ((bottom - top) * value) / axisMax;
  const toX = (/** @type {number} */ timeMillis) =>
    right - ((right - left) * (nowMillis - timeMillis)) / PLOT_WINDOW_MILLIS;

  const gridLines = [0, axisMax / 2, axisMax].flatMap((value) => [
    createSvgElement("line", { x1: left, x2: right, y1: toY(value), y2: toY(value) }),
    createSvgElement(
      "text",
      { x: left - 6, y: toY(value) + 4, "text-anchor": "end" },
      formatNumber(value),
    ),
  ]);
  const curves = fields.map((field, index) => {
    const points = samples.map((sample) => `${toX(sample.timeMillis)},${toY(sample[field])}`);
    return createSvgElement("polyline", { class: `series-${index}`, points: points.join(" ") });
  });
  getElement(id).replaceChildren(
    ...gridLines,
    ...curves,
    createSvgElement("text", { x: left, y: bottom + 16 }, `${PLOT_WINDOW_MILLIS / 1000} s ago`),
    createSvgElement("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"),
  );
}

/** @param {ClusterStatus} status */
function updatePlots(status) {
  const timeMillis = performance.now();
  const previous = previousPoll;
  previousPoll = { timeMillis, status };
  if (previous?.status.cluster_id !== status.cluster_id) {
    return;
  }
  const commitCount = Math.max(0, (status.revision ?? 0) - (previous.status.revision ?? 0));
  const sample = {
    timeMillis,
    rate: Math.round((1000 * commitCount) / (timeMillis - previous.timeMillis)),
    p50: status.commit_latency.p50_micros / 1000,
    p99: status.commit_latency.p99_micros / 1000,
  };
  samples = [...samples.filter((old) => timeMillis - old.timeMillis < PLOT_WINDOW_MILLIS), sample];
  getElement("rate").textContent = formatNumber(sample.rate);
  const hasCommits = sample.p99 > 0;
  getElement("p50").textContent = hasCommits ? `p50 ${formatNumber(sample.p50)}` : "–";
  getElement("p99").textContent = hasCommits ? `p99 ${formatNumber(sample.p99)}` : "";
  renderPlot("rate-plot", ["rate"], timeMillis);
  renderPlot("latency-plot", ["p50", "p99"], timeMillis);
}

/** @param {ClusterStatus} status */
function renderTables(status) {
  renderTable(
    "nodes",
    status.nodes,
    (node) => node.ready && node.detail === "",
    (node) => ({
      Node: node.id || "?",
      Endpoint: node.endpoint,
      Role: node.role,
      Revision: formatNumber(node.revision),
      Rows: formatNumber(node.row_count),
      Memory: formatBytes(node.memory_bytes),
      Disk: formatBytes(node.disk_bytes),
      Quotas: node.quota
        ? `memory ${Math.floor((100 * node.quota.memory_used_bytes) / node.quota.memory_quota_bytes)}%, ` +
          `disk ${Math.floor((100 * node.quota.disk_used_bytes) / node.quota.disk_quota_bytes)}%`
        : "",
      State: node.detail || "ready",
    }),
  );
  renderTable(
    "indexes",
    status.indexes,
    (index) => index.state !== "FAILED",
    (index) => ({
      Index: index.name,
      State: index.state,
      Rows: formatNumber(index.covered_row_count),
      Build: index.failure || formatProgress(index.indexed_row_count, index.covered_row_count),
      Entries: index.entry_count < 0 ? "?" : index.entry_count,
    }),
  );
  renderTable(
    "hot-entries",
    status.hot_entries,
    () => true,
    (entry) => ({
      Key: entry.key,
      Index: entry.index_name,
      "Recent conflicts": formatNumber(entry.conflict_count),
    }),
  );
  renderTable(
    "mirrors",
    [...status.mirrors, ...status.backups],
    (mirror) => mirror.state === "READY" || mirror.state === "WATCHING",
    (mirror) => ({
      Mirror: mirror.name,
      Address: `${mirror.address.host}:${mirror.address.port}`,
      Node: mirror.node_id,
      State: mirror.state,
      Revision: formatNumber(mirror.revision),
      "Lag, revisions": formatNumber(mirror.lag_revisions),
      Reload: formatProgress(mirror.loaded_bytes, mirror.total_bytes),
    }),
  );
}

/** @param {string} message */
function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = message === "";
}

async function pollStatus() {
  try {
    const response = await fetch("status.json", {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    if (!response.ok) {
      throw new Error(await response.text());
    }
    /** @type {ClusterStatus} */
    const status = await response.json();
    getElement("summary").textContent =
      `Cluster ${status.cluster_id ?? "unknown"}, revision ${formatNumber(status.revision)}` +
      `, as of ${new Date().toLocaleTimeString()}` +
      (status.cluster_upgraded === false ? ". The rolling upgrade has not completed." : "");
    showError(status.leader_id === null ? "No leader: the cluster accepts no commits." : "");
    renderTables(status);
    updatePlots(status);
  } catch (error) {
    showError(`The status request failed, so the values below are outdated. ${error}`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

pollStatus();
