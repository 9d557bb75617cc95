// Blocking access to small files. Every function throws std::system_error, naming the file.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "io/file_descriptor.h"

namespace canopy {

// open(2) with O_CLOEXEC. A new file gets mode 0600.
FileDescriptor open_file(const std::filesystem::path& file, int flags);

// Fails with EFBIG if `file` has more than `max_size` bytes.
std::string read_small_file(const std::filesystem::path& file, size_t max_size = 1 << 20);

// Replaces `file` atomically and durably, with mode 0600.
void write_private_file(const std::filesystem::path& file, std::string_view contents);

}  // namespace canopy
