"""The kernel's NFS server and its clients in a guest. Needs none of the programs of nfs-utils."""

import subprocess
from pathlib import Path

DOMAIN = "clients"
EXPIRY_TIME = 2**31 - 1
# NFSEXP_INSECURE_PORT, NFSEXP_NOSUBTREECHECK and NFSEXP_FSID.
EXPORT_FLAGS = 0x2 | 0x400 | 0x2000
HOST_COUNT = 2


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def add_cache_entry(cache_name: str, entry: str) -> None:
    """Answers in advance what the server would ask rpc.mountd."""
    Path("/proc/net/rpc", cache_name, "channel").write_text(entry + "\n")


def start_server(directory: Path) -> None:
    """Exports `directory` to HOST_COUNT new network namespaces."""
    # The server records its clients in that directory.
    run_shell("""mount -t nfsd none /proc/fs/nfsd
                 mount -t tmpfs none /var/lib; mkdir -p /var/lib/nfs/v4recovery""")
    for name, value in (("versions", "-3"), ("portlist", "tcp 2049"), ("threads", "16"),
                        ("v4_end_grace", "Y")):
        Path("/proc/fs/nfsd", name).write_text(value + "\n")
    for host in range(HOST_COUNT):
        run_shell(f"""ip netns add host-{host}
                      ip link add server-{host} type veth peer name client netns host-{host}
                      ip address add 10.0.{host}.1/24 dev server-{host}
                      ip link set server-{host} up
                      ip -n host-{host} address add 10.0.{host}.2/24 dev client
                      ip -n host-{host} link set client up""")
        add_cache_entry("auth.unix.ip", f"nfsd 10.0.{host}.2 {EXPIRY_TIME} {DOMAIN}")
    add_cache_entry("nfsd.export", f"{DOMAIN} {directory} {EXPIRY_TIME} {EXPORT_FLAGS} 0 0 0")
    add_cache_entry("nfsd.fh", rf"{DOMAIN} 1 \x00000000 {EXPIRY_TIME} {directory}")


def mount_export(host: int, path: Path, options: str) -> None:
    """Creates a superblock. The host name determines the NFS client id."""
    path.mkdir()
    options += f",nosharecache,addr=10.0.{host}.1,clientaddr=10.0.{host}.2"
    run_shell(f"""nsenter --net=/run/netns/host-{host} unshare --uts sh -ec '
                  hostname host-{host}; mount -i -t nfs4 -o {options} 10.0.{host}.1:/ {path}'""")
