// What the parts of the C API share.
#pragma once

#include <unistd.h>

#include <utility>

#include "canopy/canopy.h"
#include "canopy/client.h"

struct CanopyClient {
  canopy::ClusterConnection connection;
  canopy::Client client = connection.make_client();
  pid_t pid = getpid();  // A child process lacks the connection's thread.
};

namespace canopy {

inline std::string copy_string(const char* text) { return text == nullptr ? "" : text; }

inline CanopyAttributes convert_attributes(const Attributes& source) {
  return {source.inode_number, source.mode,   source.link_count, source.uid,      source.gid,
          source.size,         source.device, source.atime_ns,   source.mtime_ns, source.ctime_ns};
}

inline std::nullptr_t report_error(int error) {
  errno = error;
  return nullptr;
}

}  // namespace canopy
