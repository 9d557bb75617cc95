#!/usr/bin/env bash
# Installs those of the named Debian packages that are missing.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "Not a Debian system; assuming that the equivalents of these are installed: $*" >&2
  exit 0
fi

missing_packages=()
for package in "$@"; do
  if [[ $(dpkg-query -W -f ' ${db:Status-Status}' "$package" 2>/dev/null) != *' installed'* ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

echo "Installing ${missing_packages[*]}" >&2
run_as_root apt-get update -qq
run_as_root env DEBIAN_FRONTEND=noninteractive \
  apt-get install -qq -y --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing_packages[@]}"

# These packages start a system service without authentication. Canopy needs only the programs.
for package in "${missing_packages[@]}"; do
  if [[ $package == etcd-server || $package == prometheus ]]; then
    run_as_root invoke-rc.d "${package%-server}" stop
    run_as_root update-rc.d "${package%-server}" disable
  fi
done
