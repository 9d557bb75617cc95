// Builders of the requests and key ranges that tests use most.
#pragma once

#include <string>

#include "canopy/types.h"
#include "model/key.h"

namespace canopy::simulation {

inline Request make_request(Operation operation, const std::string& path, uint32_t flags = 0) {
  return {.operation = operation, .location = {{}, path}, .flags = flags};
}

inline Request make_stat(const std::string& path) { return make_request(Operation::kStat, path); }
inline Request make_unlink(const std::string& path) {
  return make_request(Operation::kUnlink, path);
}
inline Request make_rmdir(const std::string& path) { return make_request(Operation::kRmdir, path); }

inline Request make_mkdir(const std::string& path, uint32_t mode = 0755) {
  return {.operation = Operation::kMkdir, .location = {{}, path}, .mode = mode};
}

inline Request make_create(const std::string& path) {
  return {
      .operation = Operation::kCreate, .location = {{}, path}, .flags = kExclusive, .mode = 0644};
}

inline Request make_chmod(const std::string& path, uint32_t mode) {
  return {
      .operation = Operation::kSetattr, .location = {{}, path}, .flags = kSetMode, .mode = mode};
}

inline Request make_set_xattr(const std::string& path, size_t size) {
  return {.operation = Operation::kSetXattr,
          .location = {{}, path},
          .name = "user.a",
          .value = std::string(size, 'x')};
}

inline Request make_symlink(const std::string& target, const std::string& path) {
  return {.operation = Operation::kSymlink, .location = {{}, path}, .value = target};
}

inline Request make_rename(const std::string& source, const std::string& destination,
                           uint32_t flags = 0) {
  return {Operation::kRename, {{}, source}, {{}, destination}, flags};
}

inline Request make_link(const std::string& source, const std::string& destination) {
  return {Operation::kLink, {{}, source}, {{}, destination}};
}

// The slots [first_hash32, end_hash32) of the directory `placement`, with their subtrees.
inline KeyRange make_slice_range(std::string_view placement, uint32_t first_hash32,
                                 uint64_t end_hash32) {
  return {make_slot(placement, first_hash32),
          end_hash32 == kSlotCount ? get_prefix_range(placement).end
                                   : make_slot(placement, static_cast<uint32_t>(end_hash32))};
}

}  // namespace canopy::simulation
