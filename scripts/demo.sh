#!/usr/bin/env bash
# Starts a local cluster, sends it bursts that it spreads by itself, kills a server in the middle of
# a move, and checks the namespace. Usage: canopy-demo [CANOPY_PROGRAM [OUTPUT_DIRECTORY]]
set -euo pipefail

canopy=$(realpath "${1:-$(command -v canopy)}")
html_report=$(realpath "${2:-.}")/demo-report.html

readonly server_count=8
readonly moved_file_count=300000
readonly move_attempt_limit=5
# The full load needs 32 cores; a smaller machine gets its share.
scale=$(($(nproc) < 32 ? $(nproc) : 32))
readonly client_count=$((20000 * scale / 32))
readonly background_rate=$((20000 * scale / 32))
readonly burst_rate=$((50000 * scale / 32))

# Beside the report, because /tmp is often a memory file system, whose syncs cost nothing.
work_directory=$(mktemp -d "$(dirname "$html_report")/demo-XXXXXX")
cluster=$work_directory/cluster
export CANOPY_CONFIG=$cluster/client.toml

clean_up() {
  trap '' INT TERM HUP PIPE
  jobs -pr | xargs -r kill 2>/dev/null || true
  if [[ -d $cluster ]]; then "$canopy" cluster down "$cluster" >/dev/null || true; fi
  rm -rf "$work_directory"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP PIPE

print_heading() { printf '\n== %s\n' "$*"; }

# Prints the named sections of the text report in file $1.
print_sections() {
  awk -v pattern="^($2)\$" '/^[^ ]/ { is_selected = ($0 ~ pattern) } is_selected' "$1"
}

print_burst_owners() {
  echo "owners $1 the bursts:"
  for tree in p063/job-1 p062/job-2 p061/job-3; do
    "$canopy" subtree owner "/projects/$tree"
  done
}

run_bursts() {
  "$canopy" bench generate task-directories "$work_directory/bursts" --clients "$client_count" \
    --rate "$background_rate" --files 20000 --burst-rate "$burst_rate" --warmup-seconds 1 \
    --burst-seconds 2 --burst-interval 3 >/dev/null
  "$canopy" bench setup "$work_directory/bursts" >/dev/null
  print_burst_owners before
  "$canopy" bench replay "$work_directory/bursts" --skip-setup --live --report "$html_report" |
    tee "$work_directory/bursts.txt" | print_sections - 'bursts|final tree|unexpected.*|tree.*'
  print_burst_owners after
}

# Moves directory $1 from server $2 to server $3 in the background, and kills the exporter once it
# has handed off a part. Fails if the move ends before it is seen in progress.
kill_exporter_during_move() {
  local progress
  "$canopy" subtree move "$1" --to "$3" &
  move_pid=$!
  while kill -0 "$move_pid" 2>/dev/null; do
    if progress=$("$canopy" subtree list | grep "^moving from shard $2 .*(operator, [1-9]"); then
      kill -KILL "$(<"$cluster/server-$2/pid")"
      printf '%s\nkilled server %s with SIGKILL\n' "$progress" "$2"
      return
    fi
  done
  return 1
}

run_failover() {
  local workload=$work_directory/failover tree=/archive/p000/job-1 servers=(2 5) attempt=1 replay_pid
  "$canopy" bench generate populated-tree "$workload" --root /archive --projects 1 --files 0 \
    --rate 0 --clients "$client_count" --bursts 1 --burst-files "$moved_file_count" \
    --burst-rate $((burst_rate / 10)) --warmup-seconds 0 --burst-seconds 8 >/dev/null
  "$canopy" fs mkdir /archive
  "$canopy" subtree pin /archive --to "${servers[0]}"
  "$canopy" bench setup "$workload" >/dev/null
  "$canopy" bench replay "$workload" --skip-setup --live >"$workload.txt" &
  replay_pid=$!
  sleep 2
  until kill_exporter_during_move "$tree" "${servers[@]}"; do
    wait "$move_pid"
    if ((++attempt > move_attempt_limit)); then
      echo "demo: each of $move_attempt_limit moves ended before it could be interrupted" >&2
      exit 1
    fi
    servers=("${servers[1]}" "${servers[0]}")
  done
  wait "$move_pid"
  "$canopy" cluster start "$cluster" --server "${servers[0]}"
  wait "$replay_pid" || { cat "$workload.txt" && exit 1; }
  print_sections "$workload.txt" 'final tree'
  "$canopy" subtree owner "$tree"
}

print_heading "Starting $server_count servers, the controllers and etcd"
"$canopy" cluster up "$cluster" --servers "$server_count"
echo "Dashboard, while the demo runs: $("$canopy" cluster dashboard "$cluster")"

print_heading "Three bursts of $burst_rate creates/s, at 1, 4 and 7 s, each into another project," \
  "over $background_rate operations/s from $client_count clients"
run_bursts

print_heading "Killing the owner of $moved_file_count files while it moves them and clients write to them"
run_failover

print_heading "Checking the namespace and its replicas"
"$canopy" fsck

print_heading "Latency during the bursts (plots: $html_report)"
print_sections "$work_directory/bursts.txt" 'run|worst burst'
print_heading "Latency during the move, the crash and the restart"
print_sections "$work_directory/failover.txt" 'run'
