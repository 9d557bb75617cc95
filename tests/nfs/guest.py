"""Runs a command under one of Debian's kernels, in an emulated machine without a network device.

The guest sees this host's files read-only, and has an empty disk at /mnt.
"""

import lzma
import re
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Optional

MODULES = ("virtio_pci", "virtio_blk", "9pnet_virtio", "9p", "crc32c_generic", "ext4", "loop",
           "fuse", "nfsd", "nfsv4", "veth", "nf_tables")
EXIT_CODE_PREFIX = "exit code of the guest's command: "

INIT_SCRIPT = """#!/busybox sh
for module in /modules/*; do /busybox insmod "$module" 2>/error; done
/busybox mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 host /host
for type_and_path in proc:proc sysfs:sys devtmpfs:dev tmpfs:run fusectl:sys/fs/fuse/connections; do
  /busybox mount -t "${{type_and_path%:*}}" none "/host/${{type_and_path#*:}}"
done
/busybox mount -t ext4 /host/dev/vda /host/mnt
export PATH=/usr/sbin:/usr/bin:/sbin:/bin TMPDIR=/mnt PYTHONDONTWRITEBYTECODE=1
exec /busybox switch_root /host /bin/sh -c {script}
"""

# The first and the last packet filter make the kernel patch its own code, which crashes it in the
# multi-threaded emulation of QEMU 7.2. So these two exist from the start.
NETWORK_SCRIPT = """ip link set lo up
nft 'add table ip idle; add chain ip idle sent { type filter hook output priority 0; }
     add chain ip idle received { type filter hook input priority 0; }'"""


def read_output(*command: str | Path, directory: Optional[Path] = None) -> str:
    return subprocess.run(command, cwd=directory, check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def find_kernel_package(series: str) -> str:
    suffix = "" if series == "6.1" else f"-{series}"
    dependencies = read_output("apt-cache", "depends", f"linux-image{suffix}-amd64")
    match = re.search(rf"linux-image-{re.escape(series)}\.\S+", dependencies)
    if match is None:
        raise RuntimeError(f"apt has no kernel of the series {series}; run `apt-get update`")
    return match[0]


def download_kernel(series: str, cache_directory: Path) -> Path:
    """Returns a directory with `vmlinuz`, and `modules` whose names sort in loading order."""
    package = find_kernel_package(series)
    if (cache_directory / package).exists():
        return cache_directory / package
    with tempfile.TemporaryDirectory(dir=cache_directory) as name:
        root = Path(name)
        read_output("apt-get", "download", "-qq", package, directory=root)
        read_output("dpkg-deb", "--extract", next(root.glob("*.deb")), root)
        release = package.removeprefix("linux-image-")
        read_output("/sbin/depmod", "--basedir", root, release)
        commands = read_output("/sbin/modprobe", "--dirname", root, "--set-version", release,
                               "--show-depends", "--all", *MODULES)
        modules = root / "selection" / "modules"
        modules.mkdir(parents=True)
        for index, path in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", commands))):
            contents = Path(path).read_bytes()
            (modules / f"{index:03}.ko").write_bytes(
                lzma.decompress(contents) if path.endswith(".xz") else contents)
        (root / "boot" / f"vmlinuz-{release}").rename(modules.parent / "vmlinuz")
        return modules.parent.rename(cache_directory / package)


def write_initramfs(kernel: Path, command: list[str], path: Path) -> None:
    root = path.with_suffix(".root")
    shutil.copytree(kernel / "modules", root / "modules")
    shutil.copy("/bin/busybox", root)
    (root / "host").mkdir()
    script = (f"{NETWORK_SCRIPT}; {shlex.join(command)}; echo {shlex.quote(EXIT_CODE_PREFIX)}$?; "
              "echo o >/proc/sysrq-trigger; sleep 60")
    (root / "init").write_text(INIT_SCRIPT.format(script=shlex.quote(script)))
    (root / "init").chmod(0o755)
    names = "\n".join(str(entry.relative_to(root)) for entry in sorted(root.rglob("*")))
    subprocess.run(["cpio", "--create", "--format=newc", "--quiet", "-O", path], cwd=root,
                   input=names, text=True, check=True)


def run_in_guest(kernel: Path, command: list[str], log: Path, timeout_s: int) -> Optional[int]:
    """Returns the exit code of `command`, or None if the guest has crashed or timed out."""
    with tempfile.TemporaryDirectory(dir=log.parent) as name, log.open("w") as console:
        write_initramfs(kernel, command, Path(name) / "initramfs.cpio")
        read_output("/sbin/mkfs.ext4", "-q", Path(name) / "disk", "2G")
        subprocess.run(
            ["timeout", "--foreground", str(timeout_s), "qemu-system-x86_64",
             "-accel", "tcg,thread=multi", "-cpu", "max", "-smp", "4", "-m", "3G", "-nographic",
             "-nic", "none", "-no-reboot", "-kernel", kernel / "vmlinuz",
             "-initrd", "initramfs.cpio",
             "-append", "console=ttyS0 loglevel=4 panic=-1 mitigations=off",
             "-drive", "file=disk,format=raw,if=virtio,cache=unsafe,discard=unmap",
             "-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,"
                        "multidevs=remap"],
            cwd=name, stdin=subprocess.DEVNULL, stdout=console, stderr=console, check=False)
    match = re.search(re.escape(EXIT_CODE_PREFIX) + r"(\d+)", log.read_text(errors="replace"))
    return int(match[1]) if match else None
