#include "cli/cluster/port_registry.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace canopy {
namespace {

// Other users can create `file`, because its directory is shared.
FileDescriptor open_private_file(const std::filesystem::path& file) {
  FileDescriptor descriptor(open(file.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat attributes {};
  if (!descriptor.is_open() || fstat(descriptor.get(), &attributes) < 0 ||
      attributes.st_uid != geteuid() || attributes.st_nlink != 1) {
    return {};
  }
  return descriptor;
}

}  // namespace

// Not in $TMPDIR, because processes with different values of it share the ports.
std::filesystem::path PortRegistry::get_default_file() {
  return fmt::format("/tmp/canopy-ports-{}", geteuid());
}

PortRegistry::PortRegistry(const std::filesystem::path& file)
    : descriptor_(open_private_file(file)) {
  if (!descriptor_.is_open()) return;
  check_system_call(flock(descriptor_.get(), LOCK_EX), "flock");
  std::ifstream input(file);
  Assignment assignment;
  while (input >> assignment.range.first_port >> assignment.range.port_count >> assignment.owner) {
    if (std::error_code error; exists(assignment.owner, error)) assignments_.push_back(assignment);
  }
}

bool PortRegistry::is_available(const PortRange& range, const std::filesystem::path& owner) const {
  return std::ranges::none_of(assignments_, [&](const Assignment& assignment) {
    return assignment.range.overlaps_with(range) && assignment.owner != owner;
  });
}

void PortRegistry::assign_range(const PortRange& range, const std::filesystem::path& owner) {
  std::erase_if(assignments_,
                [&](const Assignment& assignment) { return assignment.owner == owner; });
  assignments_.push_back({range, owner});
  if (!descriptor_.is_open()) return;
  std::ostringstream output;
  for (const auto& [ports, directory] : assignments_) {
    output << ports.first_port << ' ' << ports.port_count << ' ' << directory << '\n';
  }
  // A full /tmp must not prevent a start: a lost assignment only makes a port conflict possible.
  const std::string text = output.str();
  std::ignore = pwrite(descriptor_.get(), text.data(), text.size(), 0);
  std::ignore = ftruncate(descriptor_.get(), static_cast<off_t>(text.size()));
}

}  // namespace canopy
