// Polls /report and draws it. Strings reach the page only as text nodes.
const POLL_INTERVAL_MS = 1000;
const MIN_POLL_DELAY_MS = 200;  // An earlier request would get the same report.
const FETCH_TIMEOUT_MS = 15_000;
const STALE_AGE_MS = 2600;  // A report takes 2 s while a server is silent.
const FRESHNESS_CHECK_INTERVAL_MS = 200;
const CHART = {durationMs: 120_000, maxGapMs: 3000, left: 60, top: 8, bottom: 94};
const MAX_CHANGE_DELAY_MS = 5000;  // A controller reads the cluster map every 2 s.
const MIN_HOT_RATE = 100;  // Keeps the map of an almost idle cluster pale.
const MAX_SHARD_LIST_LENGTH = 16;
const MAX_MAP_SERVER_COUNT = 128;
const SELECTED_SERVER_COUNT = 48;

let lastReport = null;
// When `lastReport` was made. The monotonic clock stops while the computer sleeps.
let reportTime = {monotonicMs: 0, wallMs: 0};
let pollFailure = '';
let chartPoints = [];

const findElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString('en-US');
const formatTime = (timeMs) => new Date(timeMs).toISOString().slice(0, 19).replace('T', ' ');
const formatByte = (byte) => `\\x${byte.toString(16).padStart(2, '0')}`;
const listSilentShards = (report) => report.shards.filter((shard) => !shard.is_serving);

// A joiner is part of the spelling in Persian, in Indic scripts and in emoji, but not after ASCII.
const ESCAPED_CHARACTER = /(?!(?<=[^\p{ASCII}\p{C}\p{Z}])[\u200c\u200d])[\\\p{C}\p{Zl}\p{Zp}]/gu;

function escapeText(text) {
  return text.replace(ESCAPED_CHARACTER, (character) => character === '\\' ? '\\\\' :
    [...new TextEncoder().encode(character)].map(formatByte).join(''));
}

// Distinct paths yield distinct, visible text on one line.
function formatPath({path, path_hex: hex}) {
  if (hex === undefined) return escapeText(path);
  const bytes = Uint8Array.from(hex.match(/../g), (digits) => parseInt(digits, 16));
  const decoder = new TextDecoder('utf-8', {fatal: true, ignoreBOM: true});
  let output = '';
  let validText = '';
  for (let offset = 0; offset < bytes.length;) {
    const size = 1 + [0xc0, 0xe0, 0xf0].filter((lead) => bytes[offset] >= lead).length;
    try {
      validText += decoder.decode(bytes.subarray(offset, offset + size));
      offset += size;
    } catch {
      output += escapeText(validText) + formatByte(bytes[offset++]);
      validText = '';
    }
  }
  return output + escapeText(validText);
}

function formatRange(range) {
  if (range.is_in_unknown_directory) return `${formatPath(range)} (an unknown directory below)`;
  return formatPath(range) + (range.is_whole_subtree ? '' : ' (part)');
}

// A long list would push the next column out of view.
function makeShardList(ids) {
  const text = ids.join(', ');
  if (text.length <= MAX_SHARD_LIST_LENGTH) return text;
  return Object.assign(makeElement('span', '', `${ids.length} shards`), {title: text});
}

function describeSilentShards(report) {
  const ids = listSilentShards(report).map((shard) => shard.id);
  if (ids.length === 0) return '';
  if (ids.length === report.shards.length) return 'no shard answers';
  if (ids.length > MAX_SHARD_LIST_LENGTH) return `${ids.length} shards do not answer`;
  return ids.length === 1 ? `shard ${ids[0]} does not answer` : `shards ${ids.join(', ')} do not answer`;
}

function formatTotalRate(rate, shards) {
  const servingCount = shards.filter((shard) => shard.is_serving).length;
  if (servingCount === shards.length) return `${formatCount(rate)} requests/s`;
  return servingCount === 0 ? 'unknown load' : `at least ${formatCount(rate)} requests/s`;
}

function makeElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// Without digits, which are written from left to right.
const RIGHT_TO_LEFT_WORD = /(?:(?!\p{N})[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc][\u200c\u200d]?)+/u.source;
// Includes the spaces, numbers and punctuation between such words, but never a slash.
const RIGHT_TO_LEFT_PHRASE = new RegExp(`(${RIGHT_TO_LEFT_WORD}(?:[ \\p{N}_.,'-]+${RIGHT_TO_LEFT_WORD})*)`, 'u');

// The style of `text` keeps the characters in their stored order, except within each <bdi>.
const makeWrappedText = (text) => makeElement('span', 'text',
  ...text.split(RIGHT_TO_LEFT_PHRASE).map((part, index) => index % 2 ? makeElement('bdi', '', part) : part)
    .filter((part) => part !== ''));

function makeShape(tag, attributes, text = '') {
  const shape = document.createElementNS(findElement('rate-chart').namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

// Keeps equal contents, and with them the selection and the focus.
function updateChildren(parent, ...children) {
  const nodes = [...makeElement('div', '', ...children).childNodes];
  const isEqual = nodes.length === parent.childNodes.length &&
    nodes.every((node, index) => node.isEqualNode(parent.childNodes[index]));
  if (!isEqual) parent.replaceChildren(...nodes);
}

// Also keeps, and marks, outdated contents in which the user has selected text.
function updateUnlessSelected(parent, ...children) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(parent, true);
  parent.classList.toggle('frozen', isSelected);
  if (!isSelected) updateChildren(parent, ...children);
}

// `columns` maps each heading to the function that formats a row's cell. `gap` says why rows may be
// missing. `selection` says which rows were kept, if the list is cut.
function drawTable(id, rows, columns, {gap = '', emptyText = 'None', selection = ''}) {
  const makeRow = (tag, cells) =>
    makeElement('tr', '', ...cells.map((cell) => makeElement(tag, '', cell)));
  const children = [];
  if (gap) {
    children.push(makeElement('div', 'note incomplete', `${rows.length ? 'Incomplete' : 'Unknown'}: ${gap}`));
  }
  if (selection) children.push(makeElement('div', 'note', `Only the ${rows.length} ${selection} are listed`));
  if (rows.length) {
    children.push(makeElement('table', '', makeRow('th', Object.keys(columns)),
      ...rows.map((row) => makeRow('td', Object.values(columns).map((format) => format(row))))));
  } else if (!gap) {
    children.push(makeElement('div', 'note', emptyText));
  }
  updateUnlessSelected(findElement(id), ...children);
}

function drawChart(id, fields) {
  const chart = findElement(id);
  const right = chart.getBoundingClientRect().width - 2;
  const peak = Math.max(1, ...chartPoints.flatMap((point) => fields.map((field) => point[field])));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / magnitude) * magnitude;
  const endMs = chartPoints.at(-1).timeMs;
  const scaleX = (timeMs) => right - (right - CHART.left) * (endMs - timeMs) / CHART.durationMs;
  const scaleY = (value) => CHART.bottom - (CHART.bottom - CHART.top) * value / maximum;
  const axis = [0, maximum / 2, maximum].flatMap((value) => [
    makeShape('line', {x1: CHART.left, x2: right, y1: scaleY(value), y2: scaleY(value)}),
    makeShape('text', {x: CHART.left - 6, y: scaleY(value) + 4}, value.toLocaleString('en-US')),
  ]);
  // A point that follows a missing value or a missing report starts a new line.
  const formatStep = (field, point, previous) => {
    if (point[field] === null) return '';
    const position = `${scaleX(point.timeMs)},${scaleY(point[field])}`;
    const isContinued = previous !== undefined && previous[field] !== null &&
      point.timeMs - previous.timeMs <= CHART.maxGapMs;
    return isContinued ? `L${position}` : `M${position}h0`;
  };
  chart.replaceChildren(...axis, ...fields.map((field) => makeShape('path', {
    class: field,
    d: chartPoints.map((point, index) => formatStep(field, point, chartPoints[index - 1])).join(''),
  })));
}

function drawCharts(report) {
  const timeMs = reportTime.wallMs;
  const {p50_ms: p50, p99_ms: p99} = report.commit_latency;
  const rate = listSilentShards(report).length < report.shards.length ? report.request_rate : null;
  chartPoints = chartPoints.filter(
    (point) => point.timeMs <= timeMs && timeMs - point.timeMs <= CHART.durationMs);
  chartPoints.push({timeMs, rate, p50, p99});
  drawChart('rate-chart', ['rate']);
  drawChart('latency-chart', ['p50', 'p99']);
}

// One tile for the ranges of `shards` that have the same label, hottest first.
function makeRangeTiles(shards, maxRate) {
  const rates = new Map();
  for (const range of shards.flatMap((shard) => shard.ranges)) {
    const label = formatRange(range);
    rates.set(label, (rates.get(label) ?? 0) + range.request_rate);
  }
  return [...rates].sort((left, right) => right[1] - left[1]).map(([label, rate]) => {
    const tile = makeElement('div', 'range', makeWrappedText(label),
      makeElement('span', '', formatCount(rate)));
    tile.style.setProperty('--heat', Math.min(1, rate / maxRate));
    return tile;
  });
}

function makeShardNote(shard) {
  if (!shard.is_serving) return makeElement('div', 'note incomplete', `Shard ${shard.id} does not answer`);
  return makeElement('div', 'note',
    `Shard ${shard.id}, entries: ${formatCount(shard.entry_count)}, ranges: ${formatCount(shard.range_count)}`);
}

const isRetired = (server, shards) => server.is_drained === true && shards.length === 0;
const isDown = (server, shards) => !server.is_up && !isRetired(server, shards);

function describeServer(server, shards) {
  if (isRetired(server, shards)) return 'drained';
  if (!server.is_up) return 'does not answer';
  const utilization = server.busy_percent === null ? '' : `, ${formatCount(server.busy_percent)}% busy`;
  return formatTotalRate(server.request_rate, shards) + utilization;
}

// Of a large cluster, the first servers that are down, and the busiest. In the order of their ids.
function selectServers(servers, shardsByServer) {
  if (servers.length <= MAX_MAP_SERVER_COUNT) return servers;
  const down = servers.filter((server) => isDown(server, shardsByServer[server.id]))
    .slice(0, SELECTED_SERVER_COUNT / 4);
  const busiest = servers.filter((server) => server.is_up)
    .sort((left, right) => right.request_rate - left.request_rate);
  return [...down, ...busiest].slice(0, SELECTED_SERVER_COUNT).sort((left, right) => left.id - right.id);
}

// One cell per server, if the map omits some.
function drawServerGrid(servers, shardsByServer, listedCount) {
  const maxRate = Math.max(MIN_HOT_RATE, ...servers.map((server) => server.request_rate));
  const cells = listedCount === servers.length ? [] : servers.map((server) => {
    const shards = shardsByServer[server.id];
    const cell = makeElement('span', isDown(server, shards) ? 'cell failed' : 'cell');
    cell.title = `Server ${server.id}: ${describeServer(server, shards)}`;
    cell.style.setProperty('--heat', server.request_rate / maxRate);
    return cell;
  });
  const note = makeElement('div', 'note', 'Each square is a server; a crossed one does not answer. ' +
    `Only ${listedCount} are listed below: some of those, and the busiest.`);
  updateChildren(findElement('grid'), ...cells, ...(cells.length ? [note] : []));
}

// Reuses the elements, which keeps their scroll positions.
function drawMap(report) {
  const maxRate = Math.max(MIN_HOT_RATE, ...report.shards.map((shard) => shard.request_rate));
  const shardsByServer = report.servers.map(() => []);
  for (const shard of report.shards) shardsByServer[shard.server].push(shard);
  const servers = selectServers(report.servers, shardsByServer);
  drawServerGrid(report.servers, shardsByServer, servers.length);
  const map = findElement('map');
  while (map.children.length > servers.length) map.lastChild.remove();
  for (const [index, server] of servers.entries()) {
    const column = map.children[index] ?? map.appendChild(
      makeElement('div', '', makeElement('h3', ''), makeElement('div', ''), makeElement('div', 'ranges')));
    const [heading, notes, tiles] = column.children;
    const shards = shardsByServer[server.id];
    // A selection must not keep the ranges of another server.
    if (column.dataset.server !== String(server.id)) tiles.replaceChildren();
    column.dataset.server = server.id;
    column.classList.toggle('down', isDown(server, shards));
    updateChildren(heading, `Server ${server.id} `, makeElement('small', '', describeServer(server, shards)));
    updateChildren(notes, ...shards.map(makeShardNote));
    updateUnlessSelected(tiles, ...makeRangeTiles(shards, maxRate));
  }
}

function drawSummary(report) {
  updateChildren(findElement('summary'), [
    `${report.servers.filter((server) => server.is_up).length} of ${report.servers.length} servers up`,
    formatTotalRate(report.request_rate, report.shards),
    ...(report.shards.some((shard) => shard.is_balancer_paused) ? ['balancer paused'] : []),
    ...(listSilentShards(report).length ? ['paths of ranges, subtrees and moves may be outdated'] : []),
  ].join(' · '));
  updateChildren(findElement('source'), `from controller ${report.controller.id}`);
  updateChildren(findElement('findings'), ...report.findings.map((finding) =>
    makeElement('li', '', `${finding.cause}. Next step: ${finding.next_step}`)));
}

function formatChangeTime({earliest_time_ms: earliestMs, time_ms: timeMs}) {
  const isDelayed = timeMs - earliestMs > MAX_CHANGE_DELAY_MS;
  return (isDelayed ? `${formatTime(earliestMs)} to ` : '') + formatTime(timeMs);
}

function drawTables(report) {
  const formatRate = (row) => formatCount(row.request_rate);
  const gap = describeSilentShards(report);
  drawTable('subtrees', report.subtrees, {
    'Requests/s': formatRate,
    Shards: (row) => makeShardList(row.shards),
    Subtree: (row) => makeWrappedText(formatPath(row)),
  }, {gap});
  drawTable('clients', report.clients, {
    'Requests/s': formatRate,
    Client: (row) => row.id,
    UID: (row) => row.uid,
    Host: (row) => row.host || 'unknown',
  }, {gap});
  drawTable('moves', report.moves, {
    'Started (UTC)': (move) => formatTime(move.started_ms),
    State: (move) => move.state,
    Reason: (move) => move.reason,
    Shards: (move) => `${move.exporter} → ${move.importer}`,
    Records: (move) => formatCount(move.record_count),
    Subtree: (move) => makeWrappedText(formatRange(move)),
  }, {gap, selection: report.has_more_moves ? 'latest moves' : ''});
  drawTable('changes', report.primary_changes, {
    'Time (UTC)': formatChangeTime,
    Kind: (change) => change.is_failover ? 'failover' : 'handover',
    Shard: (change) => change.shard,
    Servers: (change) => `${change.previous_primary} → ${change.is_combined ? '… → ' : ''}${change.primary}`,
  }, {
    emptyText: `None seen since this controller started at ${formatTime(report.controller.started_ms)} UTC`,
    selection: report.has_more_primary_changes ? 'latest changes' : '',
  });
  drawTable('blocked', report.blocked, {
    'Wait, ms': (request) => formatCount(request.wait_ms),
    Shard: (request) => request.shard,
    Client: (request) => request.client,
    Cause: (request) => makeWrappedText(request.cause),
    Request: (request) => makeWrappedText(`${request.operation} ${formatPath(request)}`),
  }, {gap, selection: report.has_more_blocked ? 'longest waits' : ''});
}

function makeOtherControllerLinks(report) {
  const others = report.dashboards.filter(({controller}) => controller !== report.controller.id);
  return others.flatMap(({controller, address}) => {
    const link = makeElement('a', '', address);
    link.href = `http://${address}/`;
    return [` Controller ${controller} serves this page at `, link, ' on its host, and asks for its token.'];
  });
}

// Runs on a timer, so that it does not depend on the end of a request.
function drawFreshness() {
  const ageMs = Math.max(performance.now() - reportTime.monotonicMs, Date.now() - reportTime.wallMs);
  const isStale = lastReport !== null && (pollFailure !== '' || ageMs > STALE_AGE_MS);
  document.body.classList.toggle('stale', isStale);
  if (lastReport === null) return updateChildren(findElement('error'), ...(pollFailure ? [`No data: ${pollFailure}.`] : []));
  const health = isStale ? 'unknown' : lastReport.health;
  findElement('health').className = health;
  updateChildren(findElement('health'), health);
  if (!isStale) return updateChildren(findElement('error'));

  if (findElement('age') === null) {
    findElement('error').append(Object.assign(makeElement('span', ''), {id: 'age'}),
      ...makeOtherControllerLinks(lastReport));
  }
  updateChildren(findElement('age'),
    `Controller ${lastReport.controller.id} at ${location.host}: ${pollFailure || 'its report is late'}. ` +
    `The data below is ${Math.floor(ageMs / 1000)} s old.`);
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
  const token = readToken();
  const response = await fetch('report', {
    headers: {Authorization: `Bearer ${encodeURIComponent(token)}`},
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  }).catch(() => Promise.reject(new Error('the controller does not answer')));
  findElement('login').hidden = response.status !== 403;
  if (token === readToken()) {
    updateChildren(findElement('login-result'), token && response.status === 403 ? 'This token is wrong.' : '');
  }
  if (!response.ok) throw new Error((await response.text()).trim() || `HTTP status ${response.status}`);
  const report = await response.json();
  reportTime = {monotonicMs: performance.now() - report.age_ms, wallMs: Date.now() - report.age_ms};
  findElement('report').hidden = findElement('links').hidden = false;
  for (const draw of [drawSummary, drawMap, drawCharts, drawTables]) draw(report);
  lastReport = report;
}

async function pollReports() {
  const startMs = performance.now();
  pollFailure = await refreshReport().then(() => '', (error) => error.message);
  drawFreshness();
  setTimeout(pollReports, Math.max(MIN_POLL_DELAY_MS, POLL_INTERVAL_MS - (performance.now() - startMs)));
}

findElement('login').addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', findElement('token').value.trim());
  updateChildren(findElement('login-result'), 'Checking…');
});
// A background tab's timers are throttled.
document.addEventListener('visibilitychange', drawFreshness);
setInterval(drawFreshness, FRESHNESS_CHECK_INTERVAL_MS);
pollReports();
