#include "mount_model/mounted_file.h"

#include <absl/cleanup/cleanup.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include "mount_model/signal_timer.h"

namespace canopy::mount_model {
namespace {

constexpr size_t kReadSize = 128 << 10;

// A copy between a mapping and this file fails with EFAULT where an access would raise SIGBUS.
FileDescriptor create_memory_file() {
  return FileDescriptor(check_system_call(memfd_create("buffer", MFD_CLOEXEC), "memfd_create"));
}

std::string read_memory_file(const FileDescriptor& file, size_t size) {
  std::string bytes(size, '\0');
  check_system_call(pread(file.get(), bytes.data(), size, 0), "pread");
  return bytes;
}

}  // namespace

void check_transfer(const Mount& mount, ssize_t result, size_t size, std::string_view operation) {
  if (static_cast<size_t>(mount.check_call(result, operation)) == size) return;
  throw CallFailure(fmt::format("{} on mount {} transferred {} bytes, expected {}", operation,
                                mount.index, result, size),
                    0);
}

void write_new_file(const MountPointer& mount, const std::filesystem::path& path,
                    std::string_view bytes) {
  MountedFile file(mount, path, O_WRONLY | O_CREAT | O_TRUNC);
  file.write_bytes(0, bytes);
  file.close_file();
}

struct stat read_attributes(const Mount& mount, const std::filesystem::path& path) {
  struct stat attributes {};
  mount.check_call(lstat((mount.root / path).c_str(), &attributes), "lstat " + path.native());
  return attributes;
}

MountedFile::MountedFile(MountPointer mount, const std::filesystem::path& path, int flags)
    : mount_(std::move(mount)),
      descriptor_(open((mount_->root / path).c_str(), flags | O_CLOEXEC, 0644)) {
  mount_->check_call(descriptor_.get(), "open " + path.native());
}

struct stat MountedFile::read_attributes() const {
  struct stat attributes {};
  mount_->check_call(fstat(get_descriptor(), &attributes), "fstat");
  return attributes;
}

std::string MountedFile::read_bytes(size_t offset, size_t size) const {
  std::string bytes;
  while (bytes.size() < size) {
    const size_t done_size = bytes.size();
    const size_t part_size = std::min(kReadSize, size - done_size);
    bytes.resize(done_size + part_size);
    const size_t read_size = mount_->check_call(
        pread(get_descriptor(), &bytes[done_size], part_size, offset + done_size), "pread");
    bytes.resize(done_size + read_size);
    if (read_size < part_size) break;
  }
  return bytes;
}

std::string MountedFile::send_bytes(size_t offset, size_t size) const {
  const FileDescriptor buffer = create_memory_file();
  auto position = static_cast<off_t>(offset);
  // On any file system, a signal ends sendfile with a short count.
  const absl::Cleanup restore_signals = [mask = block_timer_signals()] {
    pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  };
  return read_memory_file(
      buffer,
      mount_->check_call(sendfile(buffer.get(), get_descriptor(), &position, size), "sendfile"));
}

void MountedFile::write_bytes(size_t offset, std::string_view bytes, int flags) const {
  const iovec part{const_cast<char*>(bytes.data()), bytes.size()};
  check_transfer(*mount_, pwritev2(get_descriptor(), &part, 1, offset, flags), bytes.size(),
                 "pwritev2");
}

void MountedFile::sync_file() const { mount_->check_call(fsync(get_descriptor()), "fsync"); }

// FileDescriptor ignores the result of close, and every close of a description flushes it.
void MountedFile::close_file() {
  mount_->check_call(close(fcntl(get_descriptor(), F_DUPFD_CLOEXEC, 0)), "close");
  descriptor_ = {};
}

std::string MountedFile::load_bytes(size_t offset, size_t size) {
  const FileDescriptor buffer = create_memory_file();
  check_transfer(*mount_, pwrite(buffer.get(), map_file() + offset, size, 0), size, "a load");
  return read_memory_file(buffer, size);
}

void MountedFile::store_bytes(size_t offset, std::string_view bytes) {
  const FileDescriptor buffer = create_memory_file();
  check_system_call(write(buffer.get(), bytes.data(), bytes.size()), "write");
  check_transfer(*mount_, pread(buffer.get(), map_file() + offset, bytes.size(), 0), bytes.size(),
                 "a store");
}

void MountedFile::read_into_mapping(size_t offset, const MountedFile& source, size_t size) {
  check_transfer(*mount_, pread(source.get_descriptor(), map_file() + offset, size, 0), size,
                 "a read into the mapping");
}

void MountedFile::sync_mapping() const {
  mount_->check_call(msync(mapping_.get(), kMappingSize, MS_SYNC), "msync");
}

bool MountedFile::acquire_lock(LockKind kind, bool waits) const {
  const int result = set_lock(kind, /*is_release=*/false, waits);
  if (!waits && mount_->get_error(result) == EAGAIN) return false;
  mount_->check_call(result, "lock");
  return true;
}

void MountedFile::release_lock(LockKind kind) const {
  mount_->check_call(set_lock(kind, /*is_release=*/true, /*waits=*/false), "unlock");
}

void MountedFile::Unmapper::operator()(char* address) const { munmap(address, kMappingSize); }

char* MountedFile::map_file() {
  if (mapping_) return mapping_.get();
  const bool is_writable = (fcntl(get_descriptor(), F_GETFL) & O_ACCMODE) == O_RDWR;
  void* address = mmap(nullptr, kMappingSize, PROT_READ | (is_writable ? PROT_WRITE : 0),
                       MAP_SHARED, get_descriptor(), 0);
  mount_->check_call(address == MAP_FAILED ? -1 : 0, "mmap");
  mapping_.reset(static_cast<char*>(address));
  return mapping_.get();
}

int MountedFile::set_lock(LockKind kind, bool is_release, bool waits) const {
  if (kind == LockKind::kFlock)
    return flock(get_descriptor(), is_release ? LOCK_UN : LOCK_EX | (waits ? 0 : LOCK_NB));
  struct flock range {};
  range.l_type = is_release ? F_UNLCK : F_WRLCK;
  if (kind == LockKind::kProcess)
    return fcntl(get_descriptor(), waits ? F_SETLKW : F_SETLK, &range);
  return fcntl(get_descriptor(), waits ? F_OFD_SETLKW : F_OFD_SETLK, &range);
}

}  // namespace canopy::mount_model
