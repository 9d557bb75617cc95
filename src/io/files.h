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

// `file` is the name for error messages.
void write_all_bytes(const FileDescriptor& output, std::string_view bytes,
                     const std::filesystem::path& file);

// Syncs `output`, which is open on `temporary_file`, and durably renames that to `file`.
void commit_temporary_file(const FileDescriptor& output,
                           const std::filesystem::path& temporary_file,
                           const std::filesystem::path& file);

// Replaces `file` atomically and durably, with mode 0600.
void write_private_file(const std::filesystem::path& file, std::string_view contents);

}  // namespace canopy
