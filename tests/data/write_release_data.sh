#!/usr/bin/env bash
# Writes what a user of the program CANOPY has stored when all machines lose power: the servers' data
# directories with a move and three transactions in flight, the cluster map, a backup and the mount's
# two data directories. ReleaseDataTest opens it. Needs root, /dev/fuse, curl and jq.
# Usage: write_release_data.sh CANOPY NEW_DIRECTORY
set -euo pipefail
canopy=$(realpath "$1")
policy_script=$(realpath "$(dirname "$0")/write_policy_tree.sh")
mkdir "$2"
output=$(realpath "$2")
work_directory=$(mktemp -d)
cluster=$work_directory/cluster
export CANOPY_CONFIG=$cluster/client.toml
umask 0

clean_up() {
  cd /
  fusermount3 -uz "$work_directory/mount" || true
  "$canopy" cluster down "$cluster"
  rm -rf "$work_directory"
}
trap clean_up EXIT

# Arguments: a signal, then directories of the cluster.
send_signal() { for name in "${@:2}"; do kill "-$1" "$(<"$cluster/$name/pid")"; done; }

start_mount() {
  "$canopy" mount "$work_directory/mount" --data-directory "$output/objects" --foreground \
    --session-timeout 2 &
  mount_pid=$!
  until mountpoint -q "$work_directory/mount"; do sleep 0.1; done
}

# Appends the name of the file $1 to it, and closes no descriptor, which would settle its size.
start_writer() {
  { echo "${1##*/}" && exec sleep 300; } >>"$1" &
  writer_pid=$!
  until [[ $(<"/proc/$writer_pid/comm") == sleep ]]; do sleep 0.1; done
}

"$canopy" cluster up "$cluster" --servers 3 --shards-per-server 2 --balancer off
mkdir -m 700 "$output"/{,added-}objects "$work_directory/mount"
start_mount
# A mount dies with a capability, so the snapshot needs its own copy of this file.
start_writer "$work_directory/mount/crashed"
kill -KILL "$mount_pid" "$writer_pid"
fusermount3 -uz "$work_directory/mount"
"$canopy" data-directory add "$output/added-objects" --data-directory "$output/objects"
start_mount

cd "$work_directory/mount"
chmod 777 .
mkdir local remote moving moving/empty
"$canopy" subtree move /moving/empty --to 2
"$canopy" subtree move /remote --to 1
for index in {1..100}; do echo "file $index" >"moving/$index"; done
seq 100000 >local/large
echo renamed >local/in-flight
echo locked >remote/locked
echo start >remote/sparse
truncate -s 3M remote/sparse
touch remote/empty
touch -d @1234567890 local/large
setfattr -n user.origin -v stored local/large
ln local/large remote/link
ln -s ../local/large remote/symlink
mkfifo remote/fifo
"$policy_script" "$canopy"
# The names are on shard 0 and the inodes on shard 1. describe-tree.sh skips this directory.
mkdir -p pending/removed
for name in linked removed/file; do
  echo "$name" >remote/pending
  ln remote/pending "pending/$name"
  rm remote/pending
done
"$canopy" trash enable /pending --days 3650
# An orphan with a writer.
exec {orphan}>local/orphan
echo orphan >&"$orphan"
rm local/orphan
mkdir versions
"$canopy" subtree move /versions --to 3
for name in overwritten appended truncated removed renamed; do echo "$name" >"versions/$name"; done

# Describes the working directory. A rename changes only the times of directories.
cat >"$output/describe-tree.sh" <<'END'
find . -mindepth 1 -path ./pending -prune -o -type d -printf '%p %i %M\n' -o \
  -printf '%p %i %M %n %s %T@ %l\n' | LC_ALL=C sort
find . -path ./pending -prune -o -type f -print | LC_ALL=C sort | xargs sha256sum
getfattr -d local/large
getfacl -n acl acl/*
END
"$canopy" snapshot create stored
env -C .snapshots/stored bash "$output/describe-tree.sh" >"$output/snapshot-tree.txt"
printf O | dd of=versions/overwritten conv=notrunc status=none
echo again | tee -a versions/appended >>crashed
: >versions/truncated
rm versions/removed
mv versions/renamed versions/new-name
bash "$output/describe-tree.sh" >"$output/backup-tree.txt"
for path in /trash /disabled-trash; do "$canopy" trash list "$path" --json; done >"$output/trash.json"
"$canopy" quota list --json >"$output/quotas.json"
# A writer with the exclusive capability, whose size is not settled.
start_writer pending/unsettled
"$canopy" backup create "$output/backup"
sed 's|local/in-flight|remote/in-flight|' "$output/backup-tree.txt" >"$output/cluster-tree.txt"

exec {locked_file}<remote/locked
flock "$locked_file"
cd /

cluster_id=$(basename "$output"/objects/canopy-* | cut -d - -f 2)
echo "$cluster_id" >"$output/cluster-id"
curl -sSf --cacert "$cluster/etcd/keys/ca.crt" --cert "$cluster/etcd/keys/controller.crt" \
  --key "$cluster/etcd/keys/controller.key" \
  -d "{\"key\": \"$(printf '/canopy/%s/map' "$cluster_id" | base64)\"}" \
  "https://$(sed -n 's/^endpoints = \["\(.*\)"\]/\1/p' "$cluster/controller-0/controller.toml")/v3/kv/range" |
  jq -r '.kvs[0].value' | base64 -d >"$output/cluster-map"

# Without controllers, shard 1 stays unavailable while shard 0 commits on the other two servers. The
# move has two rounds of requests to every shard, and then searches the tree, which includes shard 2.
# Stopped servers delay each step, so that server 1 dies just before the handoff.
sed -i -E 's/^(servers = \["[^"]*").*/\1]/' "$CANOPY_CONFIG" # Commands ask server 0 for the map.
send_signal KILL controller-{0,1,2}
kill -KILL "$mount_pid" "$writer_pid"
send_signal STOP server-2
"$canopy" subtree move /moving --to 1 &
move_pid=$!
sleep 3
send_signal STOP server-1
send_signal CONT server-2
sleep 2
send_signal STOP server-2
send_signal CONT server-1
sleep 1
kill -STOP "$move_pid"
send_signal CONT server-2
sleep 1
# The rename in flight needs no grant from the stopped shard after these.
"$canopy" fs mv /local/in-flight /remote/in-flight
"$canopy" fs mv /remote/in-flight /local/in-flight
sleep 0.2
send_signal STOP server-1
# A transaction does not leave for a shard that is disconnected or has been silent for 1 s.
timeout 6 "$canopy" fs mv /local/in-flight /remote/in-flight &
sleep 0.1
timeout 6 "$canopy" fs ln /pending/linked /pending/link &
sleep 0.1
timeout 6 "$canopy" fs rm -r /pending/removed & # This request has a handle.
sleep 2
send_signal KILL server-1
kill -CONT "$move_pid"
sleep 3
kill "$move_pid"
curl -sSf "http://$(sed -n 's/^metrics_address = "\(.*\)"/\1/p' "$cluster/server-0/server.toml")/metrics" |
  grep -Fx 'canopy_records{shard="0",table="outbox"} 4' # The handoff and the transactions.
send_signal KILL server-{0,2}
wait
for id in 0 1 2; do cp -r "$cluster/server-$id/data" "$output/server-$id"; done
