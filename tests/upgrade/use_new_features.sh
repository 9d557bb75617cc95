#!/usr/bin/env bash
# The part of full_stop_test.sh that uses the features of this release on the tree /files, which an
# earlier one has written, and restores a backup of the result. Runs in that script's work directory.
set -Eeuo pipefail
trap 'echo "${BASH_SOURCE[0]}:$LINENO: failed: $BASH_COMMAND" >&2' ERR
export LC_ALL=C

# Argument: a directory. Omits inode numbers, which differ in a snapshot.
describe_directory() {
  (cd "$1" && find . -mindepth 1 -printf '%p %M %n %s %T@ %l\n' | sort && find . -type f | sort | xargs sha256sum)
}

# Compares the results of the servers for /files with those of GNU find.
verify_queries() {
  canopy fs find //files | sort | diff - <(find mount/files | sed 's/^mount//' | sort)
  find mount/files -mindepth 1 -printf '%i %y %s\n' | sort -u |
    awk '$2 == "f" { bytes += $3 } END { print NR; print bytes }' >expected-usage
  canopy fs du //files --scan --json | jq '.. | objects | select(has("files")) | .files, .bytes' | diff expected-usage -
}

wait_for_quota_usage() {
  timeout 60 bash -c "until canopy quota get /files --json | jq '.files, .bytes' | cmp -s expected-usage -; do sleep 0.2; done"
}

canopy mount mount --data-directory objects
verify_queries
describe_directory mount/files >old-description
canopy snapshot create upgraded
canopy quota set /files --files 1000 --bytes 1G
wait_for_quota_usage

canopy cluster resize --shards-per-server 2
timeout 60 bash -c 'until canopy status | grep "health: healthy"; do sleep 1; done'
canopy subtree move /files/pinned --to 6
mkdir -m 700 added-objects
canopy data-directory add "$PWD/added-objects" --data-directory objects
fusermount3 -u mount
canopy mount mount --data-directory objects --cache-seconds 1

# An overwrite, an append, a truncation and a removal of objects without a salt.
printf changed | dd of=mount/files/pinned/link conv=notrunc status=none
echo appended >>mount/files/pinned/docs/cli.md
: >mount/files/pinned/docs/mount.md
rm mount/files/pinned/docs/backup.md
mv mount/files/pinned/docs mount/files/renamed
for index in {1..40}; do echo "$index" >"mount/files/new-$index"; done
[[ $(head -c 7 mount/files/large) == changed && -n $(find added-objects -type f -size +0) ]]
canopy snapshot create changed
canopy snapshot diff upgraded changed /files | grep -v /new- | cut -f 1,3- | diff - <(printf '%b\n' \
  'modified\t/files/large' 'removed\t/files/pinned/docs/backup.md' 'modified\t/files/pinned/link' \
  'renamed\t/files/pinned/docs\t/files/renamed' 'modified\t/files/renamed/'{cli,mount}.md)
verify_queries
wait_for_quota_usage
describe_directory mount/files >new-description

fusermount3 -u mount
canopy cluster down old-cluster
canopy cluster up old-cluster
canopy mount mount --data-directory objects
describe_directory mount/.snapshots/upgraded/files | diff old-description -
describe_directory mount/.snapshots/changed/files | diff new-description -
canopy fsck --data-directory objects
fusermount3 -u mount

canopy backup create new-backup
canopy cluster down old-cluster
canopy cluster up second-cluster --servers 3
export CANOPY_CONFIG=$PWD/second-cluster/client.toml
canopy backup restore new-backup
cluster_id=$(openssl x509 -in second-cluster/keys/ca.crt -noout -subject -nameopt RFC2253 | sed 's/.*O=//')
for directory in objects added-objects; do mv -T "$directory"/canopy-* "$directory/canopy-$cluster_id"; done
canopy fsck --data-directory objects --settle
canopy mount mount --data-directory objects
describe_directory mount/files | diff new-description -
wait_for_quota_usage
fusermount3 -u mount
canopy cluster down second-cluster
