// Polls /report and draws it. Strings reach the page only as text nodes.
const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 15_000;
const CHART = {durationMs: 120_000, left: 60, right: 598, top: 8, bottom: 94};
const MIN_HOT_RATE = 100;  // Keeps the map of an almost idle cluster pale.

let chartPoints = [];

const findElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString('en-US');
const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString('en-GB');
const formatRange = (range) => range.path + (range.is_whole_subtree ? '' : ' (part)');

function makeElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function makeShape(tag, attributes, text = '') {
  const shape = document.createElementNS(findElement('rate-chart').namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

// `columns` maps each heading to the function that formats a row's cell.
function drawTable(id, rows, columns) {
  const makeRow = (tag, cells) =>
    makeElement('tr', '', ...cells.map((cell) => makeElement(tag, '', cell)));
  const table = makeElement('table', '', makeRow('th', Object.keys(columns)),
    ...rows.map((row) => makeRow('td', Object.values(columns).map((format) => format(row)))));
  findElement(id).replaceChildren(rows.length ? table : makeElement('div', 'note', 'None'));
}

function drawChart(id, fields) {
  const peak = Math.max(1, ...chartPoints.flatMap((point) => fields.map((field) => point[field])));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / magnitude) * magnitude;
  const endMs = chartPoints.at(-1).timeMs;
  const scaleX = (timeMs) =>
    CHART.right - (CHART.right - CHART.left) * (endMs - timeMs) / CHART.durationMs;
  const scaleY = (value) => CHART.bottom - (CHART.bottom - CHART.top) * value / maximum;
  const axis = [0, maximum / 2, maximum].flatMap((value) => [
    makeShape('line', {x1: CHART.left, x2: CHART.right, y1: scaleY(value), y2: scaleY(value)}),
    makeShape('text', {x: CHART.left - 6, y: scaleY(value) + 4}, value.toLocaleString('en-US')),
  ]);
  const lines = fields.map((field) => makeShape('polyline', {
    class: field,
    points: chartPoints.filter((point) => point[field] !== null)
      .map((point) => `${scaleX(point.timeMs)},${scaleY(point[field])}`).join(' '),
  }));
  findElement(id).replaceChildren(...axis, ...lines);
}

function drawCharts({request_rate: rate, commit_latency: latency}) {
  const timeMs = performance.now();
  chartPoints = chartPoints.filter((point) => timeMs - point.timeMs <= CHART.durationMs);
  chartPoints.push({timeMs, rate, p50: latency.p50_ms, p99: latency.p99_ms});
  drawChart('rate-chart', ['rate']);
  drawChart('latency-chart', ['p50', 'p99']);
}

// Maps each label to the request rate of the shard's ranges that have it.
function sumRangeRates(shard) {
  const rates = new Map();
  for (const range of shard.ranges) {
    const label = formatRange(range);
    rates.set(label, (rates.get(label) ?? 0) + range.request_rate);
  }
  return rates;
}

function makeRangeTile(label, rate, maxRate) {
  const tile = makeElement('div', 'range', makeElement('span', '', label),
    makeElement('span', '', formatCount(rate)));
  tile.style.setProperty('--heat', rate / maxRate);
  return tile;
}

function makeShardElements(shard, maxRate) {
  const state = shard.is_serving ?
    `entries: ${formatCount(shard.entry_count)}, ranges: ${formatCount(shard.range_count)}` :
    'unavailable';
  return [makeElement('div', 'note', `Shard ${shard.id}, ${state}`),
    ...[...sumRangeRates(shard)].map(([label, rate]) => makeRangeTile(label, rate, maxRate))];
}

function describeServer(server) {
  if (!server.is_up) return 'down';
  const utilization = server.busy_percent === null ? '' : `, ${formatCount(server.busy_percent)}% busy`;
  return `${formatCount(server.request_rate)}/s${utilization}`;
}

// Reuses each server's element, which keeps its scroll position.
function drawMap({servers, shards}) {
  const maxRate = Math.max(MIN_HOT_RATE, ...shards.map((shard) => shard.request_rate));
  const map = findElement('map');
  for (const server of servers) {
    const column = map.children[server.id] ??
      map.appendChild(makeElement('div', '', makeElement('h3', ''), makeElement('div', 'ranges')));
    column.classList.toggle('down', !server.is_up);
    column.firstChild.replaceChildren(`Server ${server.id} `, makeElement('small', '', describeServer(server)));
    column.lastChild.replaceChildren(...shards.filter((shard) => shard.server === server.id)
      .flatMap((shard) => makeShardElements(shard, maxRate)));
  }
}

function drawHealth(report) {
  Object.assign(findElement('health'), {textContent: report.health, className: report.health});
  findElement('summary').textContent = [
    `${report.servers.filter((server) => server.is_up).length} of ${report.servers.length} servers up`,
    `${formatCount(report.request_rate)} requests/s`,
    ...(report.shards.some((shard) => shard.is_balancer_paused) ? ['balancer paused'] : []),
  ].join(' · ');
  findElement('findings').replaceChildren(...report.findings.map((finding) =>
    makeElement('li', '', `${finding.cause}. Next step: ${finding.next_step}`)));
}

function drawTables(report) {
  const formatRate = (row) => formatCount(row.request_rate);
  drawTable('subtrees', report.subtrees,
    {'Requests/s': formatRate, Shards: (row) => row.shards.join(', '), Subtree: (row) => row.path});
  drawTable('clients', report.clients,
    {'Requests/s': formatRate, Client: (row) => row.id, UID: (row) => row.uid, Host: (row) => row.host});
  drawTable('moves', report.moves, {
    Started: (move) => formatTime(move.started_ms),
    State: (move) => move.state,
    Reason: (move) => move.reason,
    Shards: (move) => `${move.exporter} → ${move.importer}`,
    Records: (move) => formatCount(move.record_count),
    Subtree: formatRange,
  });
  drawTable('changes', report.primary_changes, {
    Time: (change) => formatTime(change.time_ms),
    Kind: (change) => change.is_failover ? 'failover' : 'handover',
    Shard: (change) => change.shard,
    Servers: (change) => `${change.previous_primary} → ${change.primary}`,
  });
  drawTable('blocked', report.blocked, {
    'Wait, ms': (request) => formatCount(request.wait_ms),
    Shard: (request) => request.shard,
    Client: (request) => request.client,
    Cause: (request) => request.cause,
    Request: (request) => `${request.operation} ${request.path}`,
  });
}

// Moves a token from the address to the tab's storage, so that a copied address does not have it.
function readToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    sessionStorage.setItem('token', token);
    history.replaceState(null, '', location.pathname);
  }
  return sessionStorage.getItem('token') ?? '';
}

async function refreshReport() {
  const response = await fetch('report', {
    headers: {Authorization: `Bearer ${encodeURIComponent(readToken())}`},
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  });
  findElement('login').hidden = response.status !== 403;
  if (!response.ok) throw new Error(await response.text());
  const report = await response.json();
  for (const draw of [drawHealth, drawMap, drawCharts, drawTables]) draw(report);
  findElement('report').hidden = false;
}

async function pollReports() {
  const failure = await refreshReport().then(() => '', (error) => `Cannot update: ${error.message}`);
  findElement('error').textContent = failure;
  document.body.classList.toggle('stale', failure !== '');
  setTimeout(pollReports, POLL_INTERVAL_MS);
}

findElement('login').addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', findElement('token').value.trim());
});
pollReports();
