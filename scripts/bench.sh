#!/usr/bin/env bash
# Runs the benchmarks of docs/performance.md on local clusters and prints one line for each.
# Usage: scripts/bench.sh [BENCHMARK...]      CANOPY names another build of the program.
# KIND@RATE runs bursts of RATE creates per second.
# BALANCER=off runs the bursts and the steady load without the balancer.
# FILE_COUNT is the size of the tree of full-load.
# LOAD_PERCENT scales the load of many-processes, which runs only if named.
# REPORT_DIRECTORY receives each benchmark's JSON report and its cluster's logs.
set -euo pipefail

repository=$(dirname "$(dirname "$(realpath "$0")")")
canopy=$(realpath "${CANOPY:-$repository/build/release/bin/canopy}")
# Beside the program, because /tmp is often a memory file system, whose syncs cost nothing.
work_directory=$(mktemp -d "$(dirname "$canopy")/bench-XXXXXX")
cluster=$work_directory/cluster
workload=$work_directory/workload
export CANOPY_CONFIG=$cluster/client.toml

readonly short_bursts=(--warmup-seconds 2 --burst-seconds 1.5 --burst-interval 2)
# shellcheck disable=SC2016  # A jq program.
readonly burst_figures='.worst_burst as $b | "onset_p999_ms=\($b.onset_p999_ms) relief_ms=\($b.relief_ms)" +
  " longest_ms=\(.run.longest_write_ms) median_ms=\($b.median_write_ms)" +
  " background_p999_ms=\(.run.background_p999_ms) forwards=\(.servers.forwards_per_op)" +
  " cpu_us=\(.servers.cpu_us_per_op) cross_shard=\(.servers.cross_shard_share) moves=\(.servers.migrations)"'

stop_cluster() {
  if [[ -d $cluster ]]; then "$canopy" cluster down "$cluster" >/dev/null 2>&1; fi
  rm -rf "$cluster"
}
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

# Prints the time for which the CPUs have waited for the hypervisor, in hundredths of a second.
read_steal_ticks() { awk '/^cpu / { print $9 }' /proc/stat; }

read_sent_segments() { awk '/^Tcp: [0-9]/ { print $12 }' /proc/net/snmp; }

# Arguments: the server count, then options of `cluster up`.
start_cluster() {
  stop_cluster
  sync # Earlier writes and deletions must not delay the log syncs of this run.
  "$canopy" cluster up "$cluster" --servers "$@" >/dev/null 2>&1
}

generate_workload() {
  rm -rf "$workload"
  "$canopy" bench generate "$1" "$workload" "${@:2}" >/dev/null 2>&1
}

# Runs `canopy bench ${@:2}` and applies the jq filter $1. A wrong answer is an error.
measure() {
  "$canopy" bench "${@:2}" --json 2>"$work_directory/errors" | tee "$work_directory/report.json" | jq -r "$1" ||
    { tail -n 5 "$work_directory/errors" >&2 && return 1; }
}

# Arguments: the kind of workload, then options of `bench generate`.
run_burst() {
  generate_workload "$@"
  start_cluster 16 --balancer "${BALANCER:-on}"
  measure "$burst_figures" replay "$workload" --processes "${process_count:-8}"
}

# Arguments: the kind of workload and its creates per second.
run_overload() {
  local interval=2
  if [[ $1 == overlapping ]]; then interval=0.5; fi
  process_count=10 run_burst "$1" --burst-rate "$2" --bursts 2 --warmup-seconds 2 --burst-seconds 1.5 \
    --burst-interval "$interval"
}

# A burst into a directory of a million files that one shard holds: the balancer is paused until
# 100 ms before the burst.
run_undivided_burst() {
  generate_workload "$1" --rate 0 --bursts 1 --burst-rate 150000 --warmup-seconds 1 --burst-seconds 3
  start_cluster 16
  "$canopy" balancer pause >/dev/null 2>&1
  "$canopy" bench setup "$workload" >/dev/null 2>&1
  local start_seconds=$((EPOCHSECONDS + 6))
  (
    sleep "$(jq -n "$start_seconds + 0.9 - now")"
    "$canopy" balancer resume >/dev/null 2>&1
  ) &
  measure "$burst_figures" replay "$workload" --skip-setup --processes 8 --start-at "$start_seconds"
  wait
}

# Also counts the machine's TCP segments in the second between the ramp and the first burst.
run_many_processes() {
  local percent=${LOAD_PERCENT:-10} initial_segments
  generate_workload task-directories --rate $((4000 * percent)) --burst-rate $((500 * percent)) \
    --ramp-seconds 2 --bursts 2 --burst-seconds 1.5 --burst-interval 2
  start_cluster 64
  : >"$work_directory/errors"
  measure "$burst_figures" replay "$workload" --processes 936 >"$work_directory/burst-figures" &
  until grep -q 'replay started' "$work_directory/errors" || ! kill -0 $! 2>/dev/null; do sleep 0.02; done
  sleep 2
  local start_seconds=$EPOCHREALTIME
  initial_segments=$(read_sent_segments)
  sleep 0.9
  local segment_count=$(($(read_sent_segments) - initial_segments)) end_seconds=$EPOCHREALTIME
  wait $!
  echo "$(<"$work_directory/burst-figures")" \
    "packets=$(jq -n "$segment_count / ($end_seconds - $start_seconds) / (40 * $percent) | round / 100")"
}

run_peak() {
  start_cluster "$1"
  measure '"per_s=\(.peak.operations_per_s) cpu_us=\(.servers.cpu_us_per_op)"' peak "${@:2}" --seconds 3
}

run_move() {
  start_cluster 8
  measure '.move | "duration_ms=\(.duration_ms) files_per_s=\(.files_per_s | floor) records=\(.records_moved) longest_ms=\(.longest_write_ms)"' \
    move --files "$1" --rate 50000 --to 4 --seconds "$2"
}

# Prints the table of docs/operation-latency.md for a directory of $1 entries.
run_operations() {
  start_cluster 8
  echo
  "$(dirname "$canopy")/operation_benchmark" "$canopy" "$1"
}

# Sends the signal $1 to a loaded owner. The longest write is the outage.
run_failover() {
  generate_workload creates --rate 0 --bursts 1 --warmup-seconds 0 --burst-seconds 3 --clients 2000
  start_cluster 8 --balancer off
  "$canopy" bench setup "$workload" >/dev/null 2>&1
  local pid
  pid=$(<"$cluster/server-0/pid")
  (sleep 2 && kill "-$1" "$pid" && sleep 1.5 && { kill -CONT "$pid" 2>/dev/null || true; }) &
  measure '"longest_ms=\(.run.longest_write_ms)"' replay "$workload" --skip-setup
  wait
}

# Argument: the output directory.
save_report() {
  local log_file
  mkdir -p "$1"
  if [[ -f $work_directory/report.json ]]; then mv "$work_directory/report.json" "$1"; fi
  for log_file in "$cluster"/*/log; do cp "$log_file" "$1/$(basename "${log_file%/log}").log"; done
}

run_benchmark() {
  case $1 in
    *@*) run_overload "${1%@*}" "${1#*@}" ;;
    undivided-directory) run_undivided_burst flat-populated ;;
    undivided-tree) run_undivided_burst populated-tree ;;
    move-small) run_move 10000 1 ;;
    move-large) run_move 1000000 4 ;;
    operations-small) run_operations 500000 ;;
    operations-large) run_operations 5000000 ;;
    kill) run_failover KILL ;;
    silence) run_failover STOP ;;
    single) run_peak 3 create --shard 0 --one-per-message ;;
    pipelined) run_peak 3 create --shard 0 ;;
    three-servers) run_peak 3 create --depth 4096 ;;
    one-directory) run_peak 16 create-flat --depth 2048 ;;
    rename-file | rename-directory) run_peak 16 "$1" ;;
    memory) start_cluster 3 && measure '"bytes_per_file=\(.load.resident_bytes_per_file_per_replica)"' load --files 10000000 ;;
    steady)
      # The burst of 20 creates/s only delimits the interval after the first 2 s.
      generate_workload creates --skew 0 --bursts 1 --burst-rate 20 --warmup-seconds 2 --burst-seconds 6
      start_cluster 16 --balancer "${BALANCER:-on}"
      measure '"median_ms=\(.run.median_ms) p999_ms=\(.run.background_p999_ms) moves=\(.servers.migrations)" +
        " settled_moves=\(.worst_burst.migrations)"' replay "$workload"
      ;;
    full-load)
      generate_workload task-directories "${short_bursts[@]}" --rate 400000 --files "${FILE_COUNT:-200000}"
      start_cluster 64
      measure "$burst_figures" replay "$workload" --processes 8
      ;;
    many-processes) run_many_processes ;;
    new-writers) run_burst task-directories "${short_bursts[@]}" --burst-clients 4000 --new-burst-clients ;;
    deep-parents) run_burst task-directories "${short_bursts[@]}" --burst-parents 256 --burst-depth 13 ;;
    overlapping | pulsing) run_burst "$1" ;;
    *) run_burst "$1" "${short_bursts[@]}" ;;
  esac
}

if (($# == 0)); then
  set -- task-directories populated-tree flat-empty flat-populated write-rename hard-links \
    ancestor-rename overlapping pulsing purge flat-listed new-writers deep-parents \
    {creates,task-directories,flat-empty,flat-populated,populated-tree,pulsing,purge}@350000 \
    {ancestor-rename,overlapping}@250000 write-rename@150000 hard-links@180000 \
    creates@800000 {write-rename,hard-links}@350000 \
    undivided-directory undivided-tree move-small move-large kill silence single \
    pipelined three-servers one-directory rename-file rename-directory memory steady full-load
fi
for benchmark in "$@"; do
  printf '%s: ' "$benchmark"
  start_ticks=$(read_steal_ticks)
  run_benchmark "$benchmark" >"$work_directory/figures"
  echo "$(<"$work_directory/figures") steal_s=$((($(read_steal_ticks) - start_ticks) / 100))"
  if [[ -n ${REPORT_DIRECTORY:-} ]]; then save_report "$REPORT_DIRECTORY/$benchmark"; fi
done
