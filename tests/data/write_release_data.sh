#!/usr/bin/env bash
# Writes what a user of the program CANOPY has stored when all machines lose power: the servers' data
# directories with a move and a rename in flight, the cluster map, a backup and the mount's data
# directory. ReleaseDataTest opens it. Needs /dev/fuse, curl and jq.
# Usage: write_release_data.sh CANOPY NEW_DIRECTORY
set -euo pipefail
canopy=$(realpath "$1")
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

"$canopy" cluster up "$cluster" --servers 3 --balancer off
mkdir -m 700 "$output/objects" "$work_directory/mount"
"$canopy" mount "$work_directory/mount" --data-directory "$output/objects" --foreground \
  --session-timeout 2 &
mount_pid=$!
until mountpoint -q "$work_directory/mount"; do sleep 0.1; done

cd "$work_directory/mount"
chmod 777 .
mkdir local remote moving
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
# The rename in flight needs no grant from the stopped shard after these.
mv local/in-flight remote/in-flight
mv remote/in-flight local/in-flight

# Describes the working directory. A rename changes only the times of directories.
cat >"$output/describe-tree.sh" <<'END'
find . -mindepth 1 \( -type d -printf '%p %i %M\n' -o -printf '%p %i %M %n %s %T@ %l\n' \) | LC_ALL=C sort
find . -type f | LC_ALL=C sort | xargs sha256sum
getfattr -d local/large
END
bash "$output/describe-tree.sh" >"$output/backup-tree.txt"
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
# move first needs the status of every shard, so server 2 delays it until server 1 has answered.
send_signal KILL controller-{0,1,2}
kill -KILL "$mount_pid"
send_signal STOP server-2
timeout 12 "$canopy" subtree move /moving --to 1 &
sleep 4
send_signal KILL server-1
send_signal CONT server-2
sleep 2
timeout 6 "$canopy" fs mv /local/in-flight /remote/in-flight &
sleep 3
curl -sSf "http://$(sed -n 's/^metrics_address = "\(.*\)"/\1/p' "$cluster/server-0/server.toml")/metrics" |
  grep -Fx 'canopy_records{shard="0",table="outbox"} 2' # The handoff and the transaction.
send_signal KILL server-{0,2}
wait
for id in 0 1 2; do cp -r "$cluster/server-$id/data" "$output/server-$id"; done
