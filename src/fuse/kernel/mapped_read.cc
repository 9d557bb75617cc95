#include "fuse/kernel/mapped_read.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <fstream>

#include "fuse/kernel/calling_thread.h"
#include "fuse/mount_point.h"

namespace canopy::fuse {
namespace {

// Small enough to be stored between two recalls.
constexpr size_t kMaxStoreSize = 64 << 10;
// Of consecutive stores that keep no byte.
constexpr int kMaxAttemptCount = 1000;

// The `bytes` that belong at `address` of the caller.
struct Destination {
  uint64_t address = 0;
  std::string_view bytes;
};

uint64_t get_page_size() { return getpagesize(); }

// The kernel advances the file position after the call, and excludes other calls that use it.
std::optional<uint64_t> read_file_position(pid_t thread, int descriptor) {
  std::ifstream information(fmt::format("/proc/{}/fdinfo/{}", thread, descriptor));
  std::string name;
  uint64_t position = 0;
  if (information >> name >> position && name == "pos:") return position;
  return std::nullopt;
}

// Sends no request.
bool refers_to_file(pid_t thread, int descriptor, dev_t device, uint64_t reported_number) {
  struct statx state {};
  const std::string path = fmt::format("/proc/{}/fd/{}", thread, descriptor);
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &state) == 0 &&
         makedev(state.stx_dev_major, state.stx_dev_minor) == device &&
         state.stx_ino == reported_number;
}

// Where `call` puts `bytes`, which follow its first `skipped_size`. Empty unless it reads them all.
std::vector<Destination> list_destinations(const ReadCall& call, uint64_t skipped_size,
                                           std::string_view bytes) {
  std::vector<Destination> destinations;
  for (const MemoryRange& buffer : call.buffers) {
    const uint64_t skipped_part = std::min(skipped_size, buffer.size);
    skipped_size -= skipped_part;
    const std::string_view part = bytes.substr(0, buffer.size - skipped_part);
    if (!part.empty()) destinations.push_back({buffer.address + skipped_part, part});
    bytes.remove_prefix(part.size());
  }
  if (!bytes.empty()) destinations.clear();
  return destinations;
}

// Whether each page is known to be present and private. This is much faster than list_mappings.
bool are_pages_anonymous(pid_t thread, const std::vector<Destination>& destinations) {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  constexpr uint64_t kFileOrSharedBit = uint64_t{1} << 61;
  const FileDescriptor page_map(
      open(fmt::format("/proc/{}/pagemap", thread).c_str(), O_RDONLY | O_CLOEXEC));
  return std::ranges::all_of(destinations, [&](const Destination& destination) {
    const uint64_t first_index = destination.address / get_page_size();
    const uint64_t last_index =
        (destination.address + destination.bytes.size() - 1) / get_page_size();
    std::vector<uint64_t> entries(last_index - first_index + 1);
    const ssize_t size = entries.size() * sizeof(uint64_t);
    return pread(page_map.get(), entries.data(), size, first_index * sizeof(uint64_t)) == size &&
           std::ranges::all_of(entries, [](uint64_t entry) {
             return (entry & (kPresentBit | kFileOrSharedBit)) == kPresentBit;
           });
  });
}

// The shared writable mappings of Canopy files.
std::vector<MemoryRange> list_mappings(pid_t thread, dev_t own_device) {
  prepare_wait();
  std::vector<MemoryRange> mappings;
  std::optional<std::vector<dev_t>> devices;
  std::ifstream table(fmt::format("/proc/{}/maps", thread));
  for (std::string line; std::getline(table, line);) {
    // START-END PERMISSIONS OFFSET MAJOR:MINOR, in hexadecimal.
    char* position = line.data();
    const uint64_t address = std::strtoull(position, &position, 16);
    const uint64_t end_address = std::strtoull(position + 1, &position, 16);
    const std::string_view permissions = std::string_view(position).substr(0, 5);
    if (permissions.size() < 5 || permissions[2] != 'w' || permissions[4] != 's') continue;
    std::strtoull(position + permissions.size(), &position, 16);
    const uint32_t major_number = std::strtoul(position, &position, 16);
    const dev_t device = makedev(major_number, std::strtoul(position + 1, nullptr, 16));
    if (device != own_device && !devices) devices = list_canopy_devices();
    if (device == own_device || std::ranges::count(*devices, device) > 0)
      mappings.push_back({address, end_address - address});
  }
  return mappings;
}

iovec make_remote_vector(uint64_t address, size_t size) {
  return {reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr)
}

// Returns the count of the loaded bytes, or -1.
ssize_t load_bytes(pid_t thread, uint64_t address, std::span<char> buffer) {
  const iovec local{buffer.data(), buffer.size()};
  const iovec remote = make_remote_vector(address, buffer.size());
  if (const ssize_t size = process_vm_readv(thread, &local, 1, &remote, 1, 0); size >= 0)
    return size;
  // Unlike that call, this file ignores the absence of PROT_READ.
  const FileDescriptor memory(
      open(fmt::format("/proc/{}/mem", thread).c_str(), O_RDONLY | O_CLOEXEC));
  return pread(memory.get(), buffer.data(), buffer.size(), static_cast<off_t>(address));
}

// Returns the size of the prefix of the bytes that the mapping shows afterwards. A page that shows
// them is dirty or written back, and the kernel writes it back before it removes it.
// Fails with EPERM if this process may not access the memory.
Result<size_t> try_store_bytes(pid_t thread, const Destination& destination) {
  const std::string_view bytes = destination.bytes;
  const iovec local{const_cast<char*>(bytes.data()), bytes.size()};
  const iovec remote = make_remote_vector(destination.address, bytes.size());
  ssize_t size = process_vm_writev(thread, &local, 1, &remote, 1, 0);
  if (size < 0) return Status{errno == EPERM || errno == ENOSYS ? EPERM : EFAULT};
  std::string loaded(size, '\0');
  size = load_bytes(thread, destination.address, loaded);
  if (size < 0) return Status{EIO};
  loaded.resize(size);
  return static_cast<size_t>(std::ranges::mismatch(loaded, bytes).in1 - loaded.begin());
}

Status store_bytes(KernelRequest& request, const ReadCall& call, Destination rest) {
  size_t max_size = kMaxStoreSize;
  for (int attempt_count = 0; !rest.bytes.empty();) {
    if (request.is_interrupted(/*is_repeatable=*/false)) return {EINTR};
    // The memory is the caller's again if the request has been aborted, or was not that of `call`.
    if (find_read_call(request.get_thread()) != call) return {};
    const std::string_view part = rest.bytes.substr(0, max_size - rest.address % get_page_size());
    Result<size_t> result = try_store_bytes(request.get_thread(), {rest.address, part});
    if (result.get_status().error == EPERM) return {};  // As for an untraceable caller.
    const size_t kept_size = result.get_status().is_ok() ? result.get_value() : 0;
    attempt_count = kept_size > 0 ? 0 : attempt_count + 1;
    if (attempt_count == kMaxAttemptCount)
      return result.get_status().is_ok() ? Status{EIO} : result.get_status();
    max_size = kept_size == part.size() ? kMaxStoreSize : get_page_size();
    rest = {rest.address + kept_size, rest.bytes.substr(kept_size)};
  }
  return {};
}

}  // namespace

Status store_mapped_bytes(KernelRequest& request, uint64_t inode_number, uint64_t offset,
                          std::string_view bytes) {
  const KernelConnection& connection = get_connection(request.native);
  const pid_t thread = request.get_thread();
  if (bytes.empty() || thread == 0 || !connection.mappings.may_have_mapped_pages()) return {};
  // The caller of an asynchronous read may not sleep soon.
  if (keeps_running(thread) && list_mappings(thread, connection.device).empty()) return {};
  const std::optional<ReadCall> call = find_read_call(thread);
  if (!call) return {};
  const std::optional<uint64_t> call_offset =
      call->offset ? call->offset : read_file_position(thread, call->descriptor);
  if (!call_offset || *call_offset > offset) return {};
  const std::vector<Destination> destinations =
      list_destinations(*call, offset - *call_offset, bytes);
  if (are_pages_anonymous(thread, destinations)) return {};
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  if (!refers_to_file(thread, call->descriptor, connection.device,
                      convert_attributes(attributes).st_ino))
    return {};
  const std::vector<MemoryRange> mappings = list_mappings(thread, connection.device);
  for (const auto& [address, part] : destinations) {
    for (const MemoryRange& mapping : mappings) {
      const uint64_t first_address = std::max(address, mapping.address);
      const uint64_t end_address = std::min(address + part.size(), mapping.address + mapping.size);
      if (first_address >= end_address) continue;
      RETURN_IF_ERROR(store_bytes(
          request, *call,
          {first_address, part.substr(first_address - address, end_address - first_address)}));
    }
  }
  return {};
}

}  // namespace canopy::fuse
