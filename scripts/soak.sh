#!/usr/bin/env bash
# Runs rounds of moving hot spots, subtree moves and faults on a local cluster. Each round is checked
# and then removed, so the resources that it prints as TSV must stop growing.
# Usage: scripts/soak.sh [MINUTES [SEED [CANOPY_PROGRAM]]]
set -euo pipefail

repository=$(dirname "$(dirname "$(realpath "$0")")")
readonly duration_seconds=$((${1:-30} * 60))
readonly seed=${2:-1}
canopy=$(realpath "${3:-$repository/build/release/bin/canopy}")

readonly server_count=6
# The servers below this id are only paused, because a restart would hide a memory leak.
readonly first_killed_server=2
readonly workload_kinds=(task-directories write-rename hard-links ancestor-rename flat-empty purge)
readonly faults=(kill_server pause_server erase_disk restore_old_disk kill_controllers kill_etcd)

work_directory=$(mktemp -d "$(dirname "$(dirname "$canopy")")/soak-XXXXXX")
cluster=$work_directory/cluster
export CANOPY_CONFIG=$cluster/client.toml
RANDOM=$seed

clean_up() {
  local exit_code=$?
  jobs -pr | xargs -r kill 2>/dev/null || true
  "$canopy" cluster down "$cluster" >/dev/null
  if ((exit_code == 0)); then
    rm -rf "$work_directory"
  else
    echo "soak: failed; the logs and histories are in $work_directory" >&4
  fi
}
exec 3>&1 4>&2 >"$work_directory/log" 2>&1
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

send_signal() { kill "-$1" "$(<"$cluster/$2/pid")"; }

# Returns when process $1 has released its lock file.
kill_process() {
  send_signal KILL "$1"
  flock "$cluster/$1/lock" true
}

# Each fault takes a server id.
kill_server() { kill_process "server-$1"; }

pause_server() {
  local server=$((RANDOM % server_count))
  send_signal STOP "server-$server"
  sleep 1.5
  send_signal CONT "server-$server"
}

erase_disk() {
  kill_server "$1"
  rm -r "$cluster/server-$1/data"
}

# Exchanges the data directory with the copy from this server's previous such fault.
restore_old_disk() {
  local data=$cluster/server-$1/data
  kill_server "$1"
  [[ -d $data.old ]] || cp -a "$data" "$data.old"
  mv "$data" "$data.new"
  mv "$data.old" "$data"
  mv "$data.new" "$data.old"
}

kill_controllers() { for id in 0 1 2; do kill_process "controller-$id"; done; }

kill_etcd() { kill_process etcd; }

inject_fault() {
  local fault=${faults[RANDOM % ${#faults[@]}]}
  local server=$((first_killed_server + RANDOM % (server_count - first_killed_server)))
  echo "fault: $fault $server"
  "$fault" "$server"
  sleep "0.$((RANDOM % 9 + 1))"
  "$canopy" cluster up "$cluster"
}

# Moves the directories below $1 until process $2 has exited.
move_directories() {
  while kill -0 "$2" 2>/dev/null; do
    "$canopy" subtree move "$1/d$((RANDOM % 4))" --to $((RANDOM % server_count))
    sleep 0.3
  done
}

replay_and_check() {
  local workload=$work_directory/$1
  "$canopy" bench replay "$workload" --skip-setup --processes 1 --history "$workload/history.tsv"
  "$canopy" bench check "$workload" --history "$workload/history.tsv"
}

run_round() {
  local round_seed=$((seed * 100000 + $1)) pids=()
  "$canopy" bench generate "${workload_kinds[$1 % ${#workload_kinds[@]}]}" "$work_directory/bursts" \
    --seed $round_seed --root "/bursts-$1" --clients 2000 --rate 1000 --files 5000 --projects 16 \
    --bursts 5 --burst-rate 3000
  "$canopy" bench generate races "$work_directory/races" --seed $round_seed --root "/races-$1" \
    --rate 300 --seconds 22
  for name in races bursts; do
    "$canopy" bench setup "$work_directory/$name"
    replay_and_check $name &
    pids+=($!)
  done
  move_directories "/races-$1" "${pids[0]}" &
  pids+=($!)
  while sleep 1.5 && kill -0 "${pids[0]}" 2>/dev/null; do inject_fault; done
  for pid in "${pids[@]}"; do wait "$pid"; done
  "$canopy" fsck
  "$canopy" fs rm -r "/bursts-$1" "/races-$1"
  rm -r "$work_directory"/{bursts,races}
}

# The sizes are the largest of any server; the record counts are sums over the shards.
print_resources() {
  "$canopy" status --json | jq -r --arg round "$1" --arg seconds $SECONDS '
    [$round, $seconds,
     (("resident_bytes", "memory_bytes", "log_bytes", "disk_bytes")
      as $size | [.servers[][$size]] | max / 1048576 | round),
     (("entry", "inode", "retry", "sharers", "range", "directory_time", "lock", "parked", "outbox")
      as $table | [.shards[].record_counts[$table]] | add)] | @tsv'
}

"$canopy" cluster up "$cluster" --servers $server_count
echo round seconds resident_mib heap_mib log_mib disk_mib entries inodes retries grants range_rows \
  directory_times locks parked outbox | tr ' ' '\t' >&3
for ((round = 0; SECONDS < duration_seconds; ++round)); do
  run_round $round
  print_resources $round >&3
done
