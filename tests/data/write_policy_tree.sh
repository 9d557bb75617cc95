#!/usr/bin/env bash
# Writes hard links, trashes, quotas, a sealed tree and ACLs into the working directory, which is the
# top of a mount of at least three shards. Needs root.
# Usage: write_policy_tree.sh CANOPY
set -euo pipefail
canopy=$1
umask 0

# Arguments: a shard, then new directories for it.
make_directories() {
  for directory in "${@:2}"; do
    mkdir -p "$directory"
    "$canopy" subtree pin "/$directory" --to "$1" >/dev/null
  done
}

run_as_user() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }

for shard in 0 1 2; do make_directories "$shard" "links/$shard"; done
echo many >links/0/many-0
for index in {1..11}; do ln links/0/many-0 "links/$((index % 3))/many-$index"; done
echo survivor >links/1/original
ln links/1/original links/2/survivor
rm links/1/original
echo renamed >links/2/original
mv links/2/original links/0/renamed
ln -s many-0 links/0/symlink
ln -P links/0/symlink links/1/symlink
mkdir -p links/1/directory/child
echo nested >links/1/directory/child/file
ln links/1/directory/child/file links/0/nested
mv links/1/directory links/2/directory

make_directories 0 trash
make_directories 1 trash/remote
mkdir -p trash/{own-period,tree/child/empty,emptied} disabled-trash
"$canopy" trash enable /trash --days 3650 >/dev/null
"$canopy" trash enable /trash/own-period --days 3600 >/dev/null
"$canopy" trash enable /disabled-trash --days 3650 >/dev/null
for path in trash/{file,remote/file,own-period/file,tree/file,tree/child/file,emptied/file} \
  trash/{replaced,both-names,by-users,existing} disabled-trash/file; do
  echo "$path" >"$path"
done
for version in 1 2; do
  echo "version $version" >trash/versions
  rm trash/versions
done
echo replacement >trash/replacement
mv trash/replacement trash/replaced
ln -s file trash/symlink
echo outside >links/2/outside
ln links/2/outside trash/link
ln links/2/outside trash/tree/link
ln trash/both-names trash/remote/both-names
ln trash/by-users trash/remote/by-users
run_as_user 4001 rm trash/by-users
run_as_user 4002 rm trash/remote/by-users
rm -r trash/{file,remote/file,own-period/file,emptied/file,symlink,link,tree} \
  trash/{,remote/}both-names disabled-trash/file
"$canopy" trash disable /disabled-trash >/dev/null

make_directories 0 quota
make_directories 2 quota/remote
mkdir quota/full
head -c 1000 /dev/zero >quota/file
ln quota/file quota/remote/link
head -c 200 /dev/zero >quota/remote/shared
ln quota/remote/shared links/1/shared
head -c 30 /dev/zero | tee quota/full/{1,2} >/dev/null
"$canopy" quota set /quota --files 100 --bytes 1M >/dev/null
"$canopy" quota set /quota/full --files 2 >/dev/null

make_directories 0 sealed
make_directories 1 sealed/remote
echo sealed >sealed/file
ln sealed/file sealed/remote/link
"$canopy" subtree seal /sealed >/dev/null

make_directories 2 acl
setfacl -m d:u:4001:rw,d:g:5001:r acl
echo inherited >acl/inherited
echo denied >acl/denied
chown 4003:5003 acl/denied
setfacl -m u:4002:- acl/denied
