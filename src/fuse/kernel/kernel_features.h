// Negotiates the optional features of the FUSE protocol, independently of the libfuse version.
#pragma once

#include <cstdint>

struct fuse_session;

namespace canopy::fuse {

// The flags of the INIT request, as in linux/fuse.h. Older versions of that header lack some.
enum KernelFeature : uint64_t {
  kDontMask = uint64_t{1} << 6,
  kParallelDirectoryOperations = uint64_t{1} << 18,
  kHandleKillPrivileges = uint64_t{1} << 19,
  kPosixAcl = uint64_t{1} << 20,
  kExplicitInvalidation = uint64_t{1} << 25,
  kDirectIoAllowMmap = uint64_t{1} << 36,
};

// Answers the INIT request of a mounted `session`, whose device must still be blocking. Enables
// what libfuse selects, and each of `requested_features` that the kernel offers. Returns the
// enabled ones of `requested_features`. Throws std::runtime_error.
uint64_t negotiate_features(fuse_session* session, uint64_t requested_features);

}  // namespace canopy::fuse
