#!/usr/bin/env bash
# Follows docs/operations.md. Each machine is a network namespace on a private bridge, and a PID
# namespace ends all processes with this script. Usage: operations_guide_test.sh CANOPY_PROGRAM
set -euo pipefail
export CANOPY_SHARDS_PER_SERVER=1  # The default depends on the number of cores.

if (($$ != 1)); then
  isolate=(unshare --map-root-user --net --mount-proc --pid --kill-child)
  "${isolate[@]}" ip link add bridge0 type bridge || exit 77 # CTest reports a skipped test.
  exec "${isolate[@]}" "$0" "$@"
fi

PATH=$(dirname "$(realpath "$1")"):$PATH
work_directory=$(mktemp -d)
cd "$work_directory"
clean_up() {
  local exit_code=$?
  jobs -pr | xargs -r kill -KILL
  cat ./*/*.pid | xargs -r kill -KILL 2>/dev/null || true
  if ((exit_code != 0)); then tail -n 8 ./*/server.log ./*/controller.log; fi
  rm -rf "$work_directory"
}
trap clean_up EXIT
export CANOPY_CONFIG=$PWD/site/administrator/administrator.toml

create_machines() {
  mount -t tmpfs tmpfs /run
  ip link add bridge0 up type bridge
  ip address add 10.0.0.1/24 dev bridge0
  for index in 0 1 2 3 4; do
    mkdir "mds$index"
    ip netns add "mds$index"
    ip link add "port$index" master bridge0 up type veth peer name eth0 netns "mds$index"
    ip -n "mds$index" address add "10.0.0.1$index/24" dev eth0
    ip -n "mds$index" link set eth0 up
    ip -n "mds$index" link set lo up
    echo "10.0.0.1$index mds$index" >>hosts
  done
  mount --bind hosts /etc/hosts
}

# These two take a machine and a service, and do what `systemctl start` and `stop` would.
start_service() {
  local command=(canopy "$2" run --config "$2.toml")
  if [[ $2 == etcd ]]; then command=(etcd --config-file etcd.json); fi
  env -C "$1/$2" flock --no-fork . ip netns exec "$1" "${command[@]}" >>"$1/$2.log" 2>&1 &
  echo $! >"$1/$2.pid"
  disown
}
stop_service() {
  kill -KILL "$(<"$1/$2.pid")"
  flock "$1/$2" rm "$1/$2.pid"
}

wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    if ((SECONDS > deadline)); then
      echo "timed out: $*"
      canopy status
      exit 1
    fi
    sleep 0.1
  done
}

# $1 is a further jq condition on the status.
is_healthy() { canopy status --json | jq -e ".health == \"healthy\" and ${1:-true}" >/dev/null; }

install_cluster() {
  canopy cluster init site --servers mds0:7000=rack-a,mds1:7000=rack-b,mds2:7000=rack-c \
    --controllers mds0:7100,mds1:7100,mds2:7100 \
    --etcd mds0:7200,mds1:7200,mds2:7200 --dedicated-etcd --data-root data
  for index in 0 1 2; do
    for service in etcd controller server; do
      cp -r "site/$service-$index" "mds$index/$service"
      start_service "mds$index" "$service"
    done
  done
  canopy cluster create
  wait_until is_healthy
}

create_home_directory() {
  canopy fs mkdir /home
  canopy fs stat /home --config site/client/client.toml
}

add_server() {
  cp -r site/server-0 mds3/server
  sed -i 's/^id = 0/id = 3/; s/mds0:7000/mds3:7000/; s/rack-a/rack-d/; s/server-0/server-3/' \
    mds3/server/server.toml
  start_service mds3 server
  wait_until is_healthy '([.shards[].members[]] | group_by(.) | map(length)) == [3, 3, 3, 3]'
}

remove_and_return_server() {
  canopy server drain 0
  stop_service mds0 server
  rm -r mds0/server/data
  wait_until is_healthy '.servers[0].mode == "drained" and all(.shards[].members[]; . != 0)'
  start_service mds0 server
  canopy server undrain 0
  wait_until is_healthy '.shards[0].primary == 0'
}

restart_servers() {
  declare -f stop_service start_service >restart.bash
  canopy server restart \
    --command 'bash -c ". ./restart.bash; stop_service {host} server; start_service {host} server"'
  (($(grep -c 'is listening' mds3/server.log) == 2))
}

change_cluster_under_load() {
  canopy bench generate steady workload --clients 100 --rate 2000 --files 50000
  canopy bench replay workload 2>replay.log &
  local replay_pid=$!
  wait_until grep -q 'replay started' replay.log
  add_server
  remove_and_return_server
  restart_servers
  wait "$replay_pid"
}

# The lost machine returns after its replacement has started, and must give way.
replace_lost_server() {
  ip link set port1 down
  canopy fs mkdir /home/during-outage
  cp -r site/server-1 mds4/server
  sed -i 's/mds1:7000/mds4:7000/' mds4/server/server.toml
  start_service mds4 server
  wait_until is_healthy '.servers[1].address == "mds4:7000"'
  ip link set port1 up
  wait_until grep -q 'the cluster map assigns id 1 to address "mds4:7000"' mds1/server.log
  rm mds1/server.pid
  wait_until is_healthy '.servers[1].address == "mds4:7000"'
}

recover_from_etcd_loss() {
  local lost_version
  lost_version=$(canopy status --json | jq .map_version)
  for machine in mds0 mds1 mds2; do
    stop_service $machine etcd
    rm -r $machine/etcd/data
  done
  for machine in mds0 mds1 mds2; do start_service $machine etcd; done
  wait_until grep -q 'canopy controller rebuild-map' mds0/server.log
  canopy fs mkdir /home/without-etcd

  for machine in mds0 mds1 mds2; do stop_service $machine controller; done
  for machine in mds0 mds2 mds3 mds4; do stop_service $machine server; done
  for machine in mds0 mds1 mds2; do start_service $machine controller; done
  for machine in mds0 mds2 mds3 mds4; do start_service $machine server; done
  wait_until canopy controller rebuild-map --servers 4
  wait_until is_healthy "all(.shards[]; .epoch > $lost_version)"

  stop_service mds0 server
  canopy fs mkdir /home/after-failover
  start_service mds0 server
  wait_until is_healthy
}

check_namespace() {
  canopy fs stat /home/during-outage /home/without-etcd /home/after-failover
  canopy bench verify workload
  canopy fsck
}

restore_into_smaller_cluster() {
  canopy backup create monday
  for pid_file in mds*/*.pid; do stop_service "${pid_file%/*}" "$(basename "$pid_file" .pid)"; done
  rm -r site mds*/*
  install_cluster
  canopy backup restore monday
}

for step in create_machines install_cluster create_home_directory change_cluster_under_load \
  replace_lost_server recover_from_etcd_loss check_namespace restore_into_smaller_cluster \
  check_namespace; do
  echo "== $step at $SECONDS s"
  $step
done
