#!/usr/bin/env bash
# Builds the release that write_next_release.py simulates. Then upgrades a running cluster to it, one
# process at a time and under a mount of each build, and checks every mix of the two builds.
# Usage: two_builds_test.sh CANOPY_PROGRAM BUILD_DIRECTORY JOB_COUNT
# Or, for two real releases: two_builds_test.sh OLD_PROGRAM NEW_PROGRAM
set -euo pipefail
export CANOPY_SHARDS_PER_SERVER=1  # The default depends on the number of cores.
repository=$(realpath "$(dirname "$0")/../..")
current=$(realpath "$1")
if (($# == 2)); then
  next=$(realpath "$2")
else
  build_directory=$(realpath -m "$2")
  next=$build_directory/build/bin/canopy
  python3 "$repository/tests/upgrade/write_next_release.py" "$repository" "$build_directory/source"
  cmake -S "$build_directory/source" -B "$build_directory/build" -G Ninja --log-level=WARNING \
    -DCMAKE_CXX_FLAGS=-w -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold
  ninja -C "$build_directory/build" -j "$3" --quiet canopy
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export CANOPY_CONFIG=$PWD/cluster/client.toml
clean_up() {
  local exit_code=$?
  for mount_point in mount-*; do fusermount3 -uz "$mount_point" || true; done
  "$current" cluster down cluster
  if ((exit_code != 0)); then tail -n 8 cluster/{server,controller}-*/log; fi
  rm -rf "$work_directory"
}
trap clean_up EXIT

# Each build's clients and mount use every shard, while ranges move between the shards.
check_cluster() {
  echo "checking the cluster with $1"
  local -A programs=([current]=$current [next]=$next)
  for build in current next; do
    local canopy=${programs[$build]} directory=$1-$build
    mkdir -p "mount-$build/$directory"/{0,1,2}
    for shard in 0 1 2; do
      echo "$directory" >"mount-$build/$directory/$shard/file$shard"
      "$canopy" subtree move "/$directory/$shard" --to "$shard" >/dev/null
    done
    (cd "mount-$build/$directory" && mv 0/file0 1 && ln 1/file1 2 && flock 2/file2 mv 1 2 && rmdir 0)
    for mount_point in mount-*; do
      [[ $(cat "$mount_point/$directory"/2/{file?,1/file?} | grep -cx "$directory") == 4 ]]
    done
    rm -rf workload history.tsv
    "$canopy" bench generate races workload --root "/$directory-races" --seconds 1 --rate 2000 >/dev/null
    "$canopy" bench replay workload --history history.tsv >/dev/null
    "$canopy" bench check workload --history history.tsv >/dev/null
    "$canopy" status >/dev/null
    "$canopy" fsck >/dev/null
  done
}

# The next build stores the optional parts of records, and the current one reads them as the
# primary, in fsck and from a backup. It refuses an inode with an unknown field that is set.
check_stored_records() {
  echo "checking the stored records"
  mkdir -p mount-next/stored/{quota,sealed,trash/directory}
  "$next" subtree pin /stored --to 0 >/dev/null
  "$next" trash enable /stored/trash >/dev/null
  "$next" quota set /stored/quota --files 1000 >/dev/null
  "$next" subtree seal /stored/sealed >/dev/null
  "$next" subtree unseal /stored/sealed >/dev/null
  (cd mount-next/stored/trash && echo text >file && ln file first && ln file second &&
    ln file third && rm first second third && rmdir directory)
  for name in directory third; do "$next" trash restore "/stored/trash/$name" >/dev/null; done
  "$next" fs mv /stored/trash/file /stored/quota/file
  "$next" backup create backup >/dev/null
  "$current" backup verify backup >/dev/null

  kill -9 "$(<cluster/server-0/pid)"
  flock cluster/server-0/lock true
  "$current" fs stat /stored/quota/file >/dev/null
  "$current" trash restore /stored/trash/first >/dev/null
  "$current" subtree seal /stored/sealed >/dev/null
  "$current" subtree unseal /stored/sealed >/dev/null
  "$current" subtree unpin /stored >/dev/null
  "$next" cluster start cluster --server 0
  "$current" fsck >/dev/null
}

"$current" cluster up cluster --servers 3
mkdir objects mount-{current,next}
"$current" mount mount-current --data-directory objects
"$next" mount mount-next --data-directory objects
check_cluster no-upgrade

kill "$(<cluster/controller-0/pid)" "$(<cluster/controller-1/pid)" "$(<cluster/controller-2/pid)"
for id in 0 1 2; do flock "cluster/controller-$id/lock" true; done
"$next" cluster up cluster
for id in 0 1 2; do
  "$current" server restart "$id" --command \
    "kill -9 \$(cat cluster/server-{id}/pid) && '$next' cluster start cluster --server {id}"
  [[ /proc/$(<"cluster/server-$id/pid")/exe -ef $next ]]
  check_cluster "server-$id-upgraded"
  # The simulated release sets its added fields in the trash's records, which no real one may do.
  if ((id == 0 && $# == 2)); then check_stored_records; fi
done
if grep -E 'invalid (message|hello)|malformed|invariant' cluster/{server,controller}-*/log; then exit 1; fi
echo "both builds work together"
